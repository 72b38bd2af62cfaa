# Deleting keys with many slashes stopped a shard

Status: fixed

## Symptom

Found by the tester who checks a record of requests (a model). One DeleteObjects of 1,000 valid keys with 1,019 slashes each made the shard answer 503 for over 200 s, and every replica repeated the work after a restart. After a first fix, other subscribers were served within 0.9 s, but the deletion still took 66 s and four attempts. It now takes one attempt and 7.7 s, in one run on real processes at a load average of about 50.

## Cause

Each slash is a directory with three rows, but commands were bounded only by their chunks, and log entries by their bytes. So one command made a million reads and kept three million rows in its batch.

Those reads were also slow. With long keys, the index of a RocksDB table exceeded a shard of the block cache, so every read loaded it again.

## Fix

`CommandCosts` estimates the directory rows of a command. The leader splits deletions and limits log entries by it, and a replica that catches up commits in steps of that size. Subscribers take turns in the queue of commands. Tables have a partitioned index.

From feature level 3, a new file node hangs below at most 32 directories, so such a key has 32 instead of 1,019. A health query for a deeper directory scans its files and open uploads. A removal looks up the stored parent of a deep file, so old and new nodes coexist without a migration.

## Rejected options and wrong guesses

The limits alone were not enough: with them, a read of the same bucket still got 503 over 40 s after the deletion had timed out, and for over 200 s in a tester's run of a build without the partitioned index. The depth limit was first rejected, in the belief that it needs a change of the stored rows.

Its first version assumed that only the order of repair uses those directories. The tester of the gateway fixes (a model) saw that `health` then called a deeper one absent, or omitted its new files. `HealthQueriesTest.describesDirectoriesBelowTheDepthOfTheHealthTree` failed on that version.

## Cost

Deep keys that were saved below level 3 keep their directories, so deleting a thousand of those still needs retries. Removing a deep file takes two more reads. A read from a table has one more level of index.

## Test

`FileCommandsTest.deletesDeepKeysInBoundedStepsThatRetryDoesNotRepeat` and `boundsDirectoriesOfDeepKeysAndRemovesThoseOfEarlierLevels`, `ProposalBatcherTest.limitsDeepKeysPerEntryAndLetsSubscribersTakeTurns` and `DatabaseTest` failed with the fix disabled.

`FileCommandsTest.deletesDeepKeysOfEarlierLevelsWithAtMostTwiceTheReads` is the expected failure for keys that were saved below level 3: deleting two takes 2,056 store reads, against 76 for new ones.
