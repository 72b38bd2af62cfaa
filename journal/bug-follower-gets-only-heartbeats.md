# A SOFAJRaft follower can get only heartbeats

Status: open

Found once by a fault test (a model); see [the library's defects](raft-integration.md#library-defects).

`ReplicationWatchdog` replaces such a replicator after one election timeout. By reading SOFAJRaft 1.4.1, the stuck replicator sends heartbeats with a previous index of 0, which is what the watchdog detects. `ReplicationWatchdogTest` covers that decision. No run has reproduced the race with the corrected watchdog, so the replacement itself is unconfirmed, and no test shows a failure.
