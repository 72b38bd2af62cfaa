# A backup target that can be verified

[Stale backup targets](stale-backup-targets.md) adds a check for the loss of every node.

## Problem

Revocations are stored beside the backups. Each node guessed from file times and listings whether a directory was the backup volume, and repeated fixes still left three ways to revive a key: a node that had never seen the volume, an exact copy below the mount point, and a peer whose volume hung.

## Options

These were compared by analysis.

| Option | Result |
| --- | --- |
| A random id in a file | Exposes an empty mount point, but a copy has it too. |
| A position that the cluster group records | Exposes an older copy, but only while a replica survives. |
| Refuse a restore whose target is old | A long outage looks the same. |
| Hosts as witnesses of the position | No restore before enough of them answer, and they are untrusted. |
| **An id that the storage assigns, and the position** | Chosen. The id is the inode and creation time of one file, or an object's location, ETag and time. A sealed copy of the id lets a restore expose a copy without any witness. |

The change time would also expose a copy, but `chown -R` alters it.

## Costs and limits

- A cluster has one target. Nodes with private directories used to write a backup each; now the others raise an alert, and cannot back up while they lead.
- A moved target needs `--new-target`, and a restore from a copy needs `--allow-revoked-keys`, even if the copy is current.
- With every node lost, three stale targets still pass: a file system snapshot rolled back in place, the original after `--new-target`, and a directory of an earlier release, which has no identity. [Their age now exposes them](stale-backup-targets.md).

The three expected failures are now `earlierCopyBelowMountPointDoesNotReplaceVolume`, `nodeThatNeverSawTheVolumeRefusesItsMountPoint` and `recoveryNeedsVolumeThatHangs`.
