# Deleting keys with many slashes stopped a shard

Status: fixed

## Symptom

Found by the tester who checks a record of requests (a model). One DeleteObjects of 1,000 valid keys with 1,019 slashes each made the shard answer 503 for over 200 s, and every replica repeated the work after a restart. With the fix, the deletion took 66 s and four attempts on a busy machine. Meanwhile all 1,013 requests of three other subscribers, one on the same shard, succeeded within 0.9 s.

## Cause

Each slash is a directory with three rows, but commands were bounded only by their chunks, and log entries by their bytes. So one command made a million reads and kept three million rows in its batch.

Those reads were also slow. With long keys, the index of a RocksDB table exceeded a shard of the block cache, so every read loaded it again.

## Fix

`CommandCosts` estimates the directory rows of a command. The leader splits deletions and limits log entries by it, and a replica that catches up commits in steps of that size. Subscribers take turns in the queue of commands. Tables have a partitioned index.

## Rejected options and wrong guesses

The limits alone were not enough: with them, a read of the same bucket still got 503 over 40 s after the deletion had timed out, and for over 200 s in a tester's run of a build without the partitioned index. Limiting the depth of the health tree would remove the cost, but changes stored rows.

## Cost

Such a deletion still outlasts the 20 s of a metadata call, so its client must retry. A read from a table has one more level of index.

## Test

`FileCommandsTest.deletesDeepKeysInBoundedStepsThatRetryDoesNotRepeat`, `ProposalBatcherTest.limitsDeepKeysPerEntryAndLetsSubscribersTakeTurns` and `DatabaseTest` failed with the fix disabled.
