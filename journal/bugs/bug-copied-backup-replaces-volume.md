# A copied backup made a new volume pass for the lost one

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of [the check for the backup volume](bug-scheduled-backup-accepts-mount-point.md) (a model), in 2 of 2 runs. The volume and two of three nodes were lost, and the operator copied an off-site backup to a new volume. `metadata recover` succeeded without any record of revocations, and a revoked key read a file. Its first attempt failed with "changed during its listing".

## Cause

A node created a lock file beside any backup, and the newest backup selects the volume. Several nodes did so at once, which caused the first error.

## Fix

Only a node that knows no volume does so, and only beside `keys`. The copied backup still counts for trash expiry.

The first fix lacked the second condition. Its tester (a model) reran the case, which still failed: the two empty nodes created the lock file on the shared volume. The unit test had had only one node. With both conditions, its script passed once.

## Cost

Backups that are moved without `backup.lock` need a manual backup before scheduled ones resume. A copy with `backup.lock` but without `keys` is still accepted.

## Test

`KnownBackupsTest.copiedBackupDoesNotReplaceVolume` failed without the fix, and its second version with the first fix.
