# Embedding SOFAJRaft

## Problem

SOFAJRaft's Bolt transport does mutual TLS only with hostname verification disabled for the whole JVM, and opens a second port. Raft also assumes that a disk never goes back in time, but nodes here may restart with an empty disk or an old copy.

## Transport

Unary gRPC calls were rejected from the source, without a measurement: the replicator keeps at least two appends in flight even with `maxReplicatorInflightMsgs = 1`, and every reordered pair costs a rejection and a probe. One stream per group and peer keeps the order. The client always reports a connection, because the library otherwise connects synchronously under its node lock.

## Old and empty disks

The startup check is in [docs/replication.md](../docs/replication.md). `oldDiskAndLaggingReplicaNeverFormMajority` commits a value on two nodes, rolls one back, and cuts the other off from Raft traffic. With the vote check in `FencedRequest` disabled, the remaining two elect a leader and the test fails (one run).

- **Wrong first rule.** "Every voter must answer under its own id" made an empty replica wait forever for the disk that it replaced. Its own address is now exempt.
- **No learner stage.** `changePeers` already replicates to a new peer as a non-voter before joint consensus. It notices the catch-up only on an acknowledgement, so the leader appends empty entries until the change ends.
- **Cost.** The first fault test stopped a node while all three were still starting, and the other two waited, as designed. The test now lets them start first. Operators pay the same price: a restart needs both peers.

## Library defects

| Defect | Found by | Response |
| --- | --- | --- |
| A probe rejected just after a snapshot transfer begins releases the snapshot but leaves the replicator in its snapshot state. The follower then gets only heartbeats. | `RaftFaultTest` with `-Draft.rounds=16`: a follower stayed at index 13,042 for 60 s while the leader reached 21,006. | `ReplicationWatchdog` replaces such a replicator after one election timeout. |
| `RocksDBLogStorage.reset` stores a placeholder entry of term 0, which the log manager rejects after a restart. | Source; `RaftLogStorageTest` fails with the inherited method. | Reset by truncation. |
| A batch whose apply throws counts as applied, so a pending ReadIndex would succeed on stale state. | Source | Reads recheck the replica after each round. |
| ReadIndex asks only the new voters during joint consensus. | Source | Reads fail, and are retried, during a change. |
| Snapshot subdirectories are not synced, and errors on closing a download are ignored. | Source | The driver syncs both. |

The first watchdog logged 11 to 16 restarts per run of about 100 faults. It logged on former leaders too, and kept its suspicion of a follower that had caught up. After both were corrected it logged none in a passing run of 80 faults, so that run did not reproduce the race. One run of 100 faults with the first watchdog passed; three others reached an external limit of 330 s before they finished. The replacement needs the library's private lock, so `NodeInternals` uses reflection and the version is pinned.
