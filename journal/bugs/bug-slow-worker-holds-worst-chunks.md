# A worker with a slow link holds the worst chunks

Status: fixed

The fix below is superseded by [repair leases](../repair-leases.md).

Found by the tester of the recorded histories (a model), on real processes. With 32 of 70 hosts offline and one of two workers limited to 1 Mbit/s, four chunks at 13 to 17 pieces got no commit for 100 s. The other worker was idle, or repaired healthier chunks. A second outage took two of them to 10 and 11.

## Cause

A chunk changed its worker only after a failed attempt or a crash. A transfer whose bytes keep arriving does not fail.

## Fix

The scheduler estimates each worker's repair duration, and sends each a transfer timeout: three times the best estimate among the others. The worker cancels a download or upload that exceeds both this and 10 s, and returns the chunk with its record, as it does after a failure. The scheduler then passes that worker over for up to 30 s. The 10 s double with each move of the chunk, and such moves do not block it. See [the manual](../../docs/scheduling.md#leases).

Older builds ignore the new RPC fields, and no replicated command changes, so no feature level applies. A chunk leaves a slow worker once that worker and the scheduler are upgraded.

Running a second repair beside the slow one was rejected: two early and two final commits exceed four metadata reads.

The first version failed `InterruptedRepairsTest.newSchedulersRepeatNoRunningRepair`: a new scheduler has no estimates, so equally slow workers cancelled their transfers. Timeouts now restart with each term, and repairs of earlier terms count in the estimates.

The tester of this fix (a model) found two mistakes under a bandwidth limit by reading it: a cancelled upload was not charged, and a transfer was cancelled although the limit allowed no new grant. Both are fixed, each with a test that failed before.

On real processes, that tester saw two equal workers cancel a lone chunk twice: its first commit took 103 s, against 48 s with one worker. `SlowWorkersTest.idleWorkersDelayNoChunkThatIsSlowOnAllOfThem` is expected to fail. The fix stays, because this delay is bounded and the old one was not.

## Cost

- The bytes of a cancelled transfer are wasted. Pieces that it stored await collection.
- While other workers are idle or fast, a chunk on slow hosts restarts after 10, 20, 40 s and so on, and can take about three times as long. Each worker that it leaves may idle for up to 30 s.
- A worker that keeps reaching the timeout adds little throughput.
- A move after a scheduler failover or a change of the chunk's health can cost one more read.
- A repair stays on a slow worker once it has committed pieces, even if the chunk is still at risk. This case is open, and an expected failure in `WorkerTest`.

## Test

`SlowWorkersTest` covers idle, busy, equally slow and crashing workers, and a failover. `WorkerTest` covers when a transfer is cancelled. Eight of their cases failed with the timeout removed.

The tester's script now repairs all 16 chunks within 13 s, with 32 reads. It takes as long with the metadata nodes, hosts and fast worker still on 905709d. With both workers sharing 24 Mbit/s, all chunks were safe after 88 s, at 3.3 reads per repair.

`InterruptedRepairsTest.transfersThatTakeMinutesDoNotStopNewWorkers` expected exactly 100 repairs, but its eight slow chunks now restart and finish too. It still requires all 100 others within the same time. The tester judged it as strict.
