# A full disk could stop a replica until its process restarted

Status: fixed

Found by a review of the code (a model).

## Cause

Only errors of the log and checked errors of a snapshot were retried. Any other error, such as a failed write of the store or the host index, or a failure to open the log, ended the replica's supervisor, because the state machine might be inconsistent. Such a replica could not even be deleted after its group had moved.

## Fix

After 10 s, and once 128 MiB is free, the node closes the group's services, replica and state machine and opens them again, as a restart would. A group that cannot be opened is retried likewise. A SOFAJRaft node whose initialization failed is now shut down; it used to keep its threads and the log's lock.

Two smaller faults of a full node were fixed with it. A moved replica deletes its log before it records its retirement, so that the record has space. A failure to save the placement is retried after 10 s instead of four times per second.

If a disk fills, its replicas stop, are replaced and are deleted without an operator. That was not run with 300 million chunks.

## Cost

An error that repeats is retried every 10 s, and each retry of a shard may rebuild its cached health.

## Tests

`LocalGroupsIT`. `RaftRuntimeTest.uncheckedSnapshotErrorRequiresNewStateMachine` replaces a test that required the alert to ask for a restart. Both failed with the reopening disabled. Filling a real disk during a backup hit only the error that was already retried, in both builds, so the permanent failure was shown by tests alone. The two smaller fixes have no test.
