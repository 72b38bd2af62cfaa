# One faulty worker ends a chunk's repair

Status: fixed

Found by a review of the journal and the manual (a model).

## How it showed

After three checksum mismatches the shard's leader took the chunk out of repair until an operator restarted the leader. In the simulation, one worker whose rebuilds always fail took chunks out of repair beside a healthy worker, and a healthy worker that started later never got them. No run on real processes was made, because it needs a worker with faulty memory.

## Cause

The count ignored which worker failed, and a worker that fails quickly is the first to have a free slot, so it got the chunk all three times. Nothing ever lifted the verdict.

## Fix

A mismatch returns the chunk for [reassignment](bug-chunk-stays-on-failing-worker.md), so the three attempts go to different workers. After the third the chunk counts as unavailable as before, but the leader schedules it again every 15 s, or once per second and chunk if there are more than 15. It stays unavailable during that attempt: simply lifting the verdict would have made `status` say `safe` for a moment.

A first version dropped the record at the third mismatch, because the chunk then needs no repair. Each retry cost a read, and the test found 6 reads for one repair.

## Cost

A chunk that no worker can rebuild is downloaded again at that rate. One whose hosts return before its retry stays reported as unavailable until it next needs repair, because nothing has shown that it can be rebuilt.

## Test

`FailingTransfersTest.healthyWorkerRebuildsAChunkThatFailedItsChecksumsOnOthers` and `faultyWorkerDoesNotTakeChunksOutOfRepairWhileAHealthyOneIsBusy` both failed at 905709d. `FailedRepairsTest` checks the report during a retry.
