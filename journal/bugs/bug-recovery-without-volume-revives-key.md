# A recovery without the backup volume revived a revoked key

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of the operator's tools (a model). One node missed a rotation, the other two lost their disks, and all three started before the volume was mounted. `metadata recover` succeeded, and the revoked key read a file. After the remount, the old key replaced the revocation on the volume, because a recovery raises every subscriber's version.

## Cause

Only the writer of a revocation checked the volume. The readers took the empty mount point for a directory without revocations. By reading, a recovery also ignored a running peer that could not read its directory.

## Fix

Both readers check the volume, and a peer's refusal fails the rebuild. The command asks all nodes first, also in a dry run, so that it prints the cause and fences no replica.

A manual backup accepts a new volume, but needs a leader. If both the volume and the majority are lost, the operator therefore deletes `known-backups.json`, which the error names. A flag was rejected, because it would have to reach every node and survive a retried rebuild.

## Cost

One running node without its volume blocks the recovery of the cluster group, whose files are now verified twice. A peer whose read hangs for 10 s still counts as unreachable.

## Tests

`BackupVolumeIT.recoveryNeedsVolumeThatHoldsRevocation` and `PrivateKeyDirectoriesTest.recoveryNeedsVolumesOfSurvivorAndPeers` failed without the fix. `BackupVolumeIT.continuesAfterVolumeAndMajorityAreLost` follows the documented procedure. `PrivateKeyDirectoriesTest.recoveryNeedsVolumeThatHangs` is expected to fail; no fix was tried, because a recovery must be able to pass a paused node, which looks the same.
