# A SOFAJRaft follower can get only heartbeats

Status: fixed

Found once by a fault test (a model); see [the library's defects](../raft-integration.md#library-defects).

`ReplicationWatchdog` replaces such a replicator after one election timeout, but no run had reproduced the race with it, so the replacement was unconfirmed.

`RaftRuntimeTest.followerCatchesUpAfterItsReplicatorLostASnapshotTransfer` puts a running leader's replicator into the state that the race leaves, as read from the source of SOFAJRaft: in a snapshot transfer, with no request in flight and a truncated next index. Without the watchdog, the follower stayed at index 6 of 8 for 60 s; with it, the follower caught up. The test does not provoke the race itself.

Its first version failed with the watchdog too, which looked like a second bug. It had locked the replicator on one thread and unlocked it on another.
