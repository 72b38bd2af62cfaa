# A copy below the mount point passes for the backup volume

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of the last fixes (a model). `backup_directory` was copied with `cp -a` to a volume, which was mounted over it. After an unmount no alert was raised, a rotation succeeded, and a restore from the volume revived the key.

## Cause

A volume's id is the time of its lock file, which the copy preserves.

## Why it is open

No fix was tried, for lack of time to test one. Adding the device and inode to the id would tell the two apart, but a remount can change those, and the newest backup would still be on both at first. The manual says to leave no copy there.

## Test

`KnownBackupsTest.earlierCopyBelowMountPointDoesNotReplaceVolume` is expected to fail.
