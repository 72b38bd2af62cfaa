# A restore on four or more nodes could yield an empty shard

Status: fixed

Found by the tester of metadata replication (a model), first by reading, and then on five nodes with the restored one paused for 14 s. All ten files were `NoSuchKey`, every command exited with 0, `status` said `safe`, and collection moved all pieces to the trash. Without the pause, no file was missing. A backup that takes seconds to load needs no pause.

## Cause

A group that is not placed on the restored node starts with four voters: three empty ones, and the one that holds the backup. The startup check tolerates one missing voter of four, because every majority then has a member that answers. A backup is on no majority yet. The empty replicas therefore suspended the one that was still loading, elected a leader and removed it. The restored replica then saw a complete group on other nodes, and deleted itself.

## Fix

- Replicas whose logs are all empty suspend no voter.
- A replica deletes itself after a move only once it has opened its log, and only if the new leader's term reaches that log's. Otherwise a recovered replica outside the placement was deleted too, if the other voters had gone on without the recovery. The tester of this fix (a model) read that a failed replica reports no log; its fence now counts too, without a test.

## Cost

A restore waits for the restored node, however long that takes. A moved replica opens its log once before it is deleted.

## Tests

`GroupRecoveryTest.emptyReplicasWaitForSeededReplicaThatIsStillRebuilding` and `rebuiltReplicaOutsidePlacementOutlivesVotersThatWentOnWithoutIt`. Both failed without the fix. Two earlier versions of the second passed without it: the node lacked the placement, and a sole voter counts itself as having a leader.
