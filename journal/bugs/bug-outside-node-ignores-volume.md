# A node outside the cluster group did not know its backup volume

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

It is fixed, except for nodes that have never seen the volume.

Found by the tester of [the check for the backup volume](bug-scheduled-backup-accepts-mount-point.md) (a model), in 2 of 2 runs. With five nodes and three replicas, one wrote `keys` below its mount point during a rotation. A later restore on it accepted that stale directory, and revived a key.

## Cause

Only the backup schedule, which runs on the cluster group's nodes, recorded the volume regularly.

## Fix

Every node lists its directory every 10 s, which is the cost. A node outside the group still raises no alert, and a volume is unknown until it has `backup.lock`.

## Test

`PrivateKeyDirectoriesTest.nodeWithoutClusterReplicaRecordsItsVolume` failed without the fix.
