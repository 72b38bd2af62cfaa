# A backup that waited for a leader was written below the mount point

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of [the check for the backup volume](bug-scheduled-backup-accepts-mount-point.md) (a model), in 2 of 2 runs. A backup became due while two nodes were paused, and the volume was then unmounted. The mount point became the known volume: a restore reverted a later rotation, and the real volume was refused after its remount.

## Cause

The volume was checked before the wait, and the file was created after it.

## Fix

The backup checks directly before it creates its file that the volume is the one that it locked. After a later unmount, its rename fails. The cost is two more file lookups.

## Test

`MetadataBackupTest.writesNothingIfVolumeIsUnmountedDuringWaitForLeader` failed without the fix.
