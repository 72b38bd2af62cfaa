# A restore revived a key that was revoked while the backup volume was unmounted

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by a developer (a model) while fixing [the expiry during such an outage](bug-backup-outage-expires-trash.md), and shown once on real processes by the tester of that fix (a model).

## Cause

The node created `keys` below the mount point, and acknowledged the rotation. It never wrote it to the volume.

## Fix

The first fix writes the keys again when the directory's inode changes. The tester stopped the node before the remount, and the restore accepted the old key. So a node now also refuses the revocation, and raises `metadata_backup_failed`, while all the backups that it knows are on another volume.

## Cost

After the volume is replaced, rotations fail until a manual backup. At first a scheduled backup counted too, which was [another bug](bug-scheduled-backup-accepts-mount-point.md).

## Tests

`PrivateKeyDirectoriesTest.remountedVolumeReceivesRotationThatItMissed` and `refusesRevocationWhileVolumeWithBackupsIsUnmounted`. Each failed without its part of the fix.
