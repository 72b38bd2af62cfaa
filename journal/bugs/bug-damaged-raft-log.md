# A damaged Raft log record silently shortened the log

Status: fixed

Found by a review of the assumptions about libraries (a model).

## How it showed

Five PUTs were acknowledged while one of three nodes was paused. After all three were killed, one bit was flipped in the WAL of the other two. The cluster started without an error, and all five keys returned 404.

## Cause

RocksDB takes a damaged WAL record for a torn write, and drops it and everything after it. The startup fence covers one such replica, as an old disk, but nothing noticed a second. The state machines' stores have no WAL, so they cannot have this fault; they replay the Raft log.

## Fix

Each log keeps a lower bound on its last synced index in a file of 8 bytes. A log that opens below that bound is damaged, and says so in its status. One damaged replica gets a fence, so it votes only for a candidate that has the lost entries. If damaged logs and missing voters make up a majority, no startup check passes, and the alert names the cause. `metadata recover` then rebuilds the group and advances its epochs and ids.

Stricter WAL recovery modes were rejected without a run. `kAbsoluteConsistency` also rejects the torn write that a crash or a full disk leaves on several nodes at once. `kTolerateCorruptedTailRecords` accepts a truncated file.

## Cost

One unsynced write of 8 bytes per batch of entries, and one sync per truncation. After a power loss the bound can be behind by the kernel's writeback delay, and damage within only those entries is covered by the fence alone. Two damaged logs of three need a recovery even if the third is complete.

## Tests

`RaftLogStorageTest.remembersLostEntriesUntilTheDamageIsCleared`, `GroupRecoveryTest.damagedLogsOfMajorityWaitForRecovery` and `RaftRuntimeTest.oneDamagedLogCatchesUp`. Each failed with the detection disabled. In the rerun on real processes, the shard waited until `metadata recover`. The five keys were still gone, because both of their copies were damaged.
