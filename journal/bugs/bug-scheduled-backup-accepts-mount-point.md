# A scheduled backup made the mount point pass for the backup volume

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of the operator's tools (a model). One `backup_interval_s` after an unmount, `metadata_backup_failed` cleared and a rotation was acknowledged. A restore from the volume revived the key.

## Cause

The schedule wrote its backup before it checked the volume, and any backup satisfied that check. By reading, the check also passed after `trash_retention_s`, with an old backup below the mount point, and before a volume's first backup. The nodes also created `keys` below the mount point, which a restore accepts as the record of revocations. The tester then showed that on real processes, after an unmount of 3 s.

## Fix

The schedule checks first, and so does the creation of `keys`. The directory must have a lock file and a backup as new as that of any other known volume. A node forgets an absent volume only once it has accepted another. An existing `keys` is still updated on any volume, because a newer record does no harm.

## Cost

No scheduled backup is written while the volume is absent, or after its replacement until a manual one. The alert stays raised meanwhile. A node with an empty data directory cannot tell a mount point from a new volume. If backups were written there, the real volume needs a newer one once it is mounted.

## Tests

`PrivateKeyDirectoriesTest.schedulesNoBackupBelowMountPoint` and `createsNoKeyDirectoryBelowMountPoint`; `KnownBackupsTest.absentVolumeIsRequiredBeyondRetentionUntilNewBackup`, `olderBackupBelowMountPointDoesNotReplaceVolume` and `volumeWithoutBackupsIsRequired`. Each failed without the fix.
