# A damaged chunk record was read as a deleted one

Status: fixed

Found by a developer (a model), with a new test that damages real RocksDB snapshots.

## How it showed

With one flipped bit in a table file, single reads and scans failed, but a read of several keys returned "absent" for those of the damaged block. A follower with such a block skipped a repair commit without an error, as if the chunk had been deleted. Its records then differed from the leader's.

By reading: if the error was temporary, nothing would ever show that difference, and as a leader that replica would collect the repaired pieces. The bug was shown on the production state machine, and not on separate processes.

## Cause

RocksDB's Java `multiGetAsList` returns null for every status other than OK, although it declares an exception. Its source, `jni_multiget_helpers.cc`, says that this is deliberate.

## Fix

`DatabaseReader.getValues`, its only caller, reads each absent key again with `get`, which throws. The replica stops, as after any other store error. Replay on an intact store is unchanged, so no feature level applies.

## Wrong guess

The first test showed no read error at all. It damaged one snapshot repeatedly, and the process's block cache kept serving the intact blocks.

## Cost

A second look-up for each absent key, which is a chunk that was deleted during its repair.

## Tests

`DamagedSnapshotTest.detectsFlippedBit` and `ShardRecoveryTest.stopsInsteadOfSkippingRepairOfDamagedRecord` both failed without the fix.
