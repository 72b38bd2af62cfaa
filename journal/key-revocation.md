# Revocations that survive a restore

The handling of volumes is superseded by [a backup target that can be verified](backup-target-identity.md).

## Problem

A restore returned subscriber keys to their state in the backup, so a leaked key that had been rotated was valid again. `KeyRevocationTest` shows it on commit `0529017`. A restore starts from empty metadata disks, so the revocation must be stored elsewhere before it is acknowledged.

## Options

These were compared by analysis; only the last was built.

| Option | Why not |
| --- | --- |
| A new backup at each revocation | Older retained backups still hold the key, and a full-size backup has tens of GB. |
| A restore invalidates all keys | 60,000 subscribers would need new keys during an emergency. |
| Sealed records on the hosts | They survive the loss of `backup_directory`, but need their own placement, repair and exemption from collection, and no key could be used before enough hosts answer. |
| One file with all keys | About 8 MB rewritten per rotation, under a lock between nodes. |
| **One immutable file per subscriber version in `backup_directory/keys`** | Chosen. It costs one small synced write and no lock, and directories merge by the highest version. |

## Decisions

- The files hold all subscribers, not only revocations. A node can then derive what it missed from its replica, and rotations from before the upgrade are covered.
- The subscriber and version are in the file name, so a damaged file still revokes exactly the key that changed.
- A deleted subscriber returns with a random key. Deleting it again would leave its restored files repaired forever and unreachable, and would prevent undoing a mistaken deletion.
- The records are applied in `markRestored`, so `metadata recover` gets the same protection.
- A missing directory fails the restore of a backup of level 2, because silence would revive keys. An empty cluster does not create the directory, or nodes started by mistake would satisfy that check.
- If the write fails, the key is still revoked and the command reports an error. A leaked key must be revocable while backup storage is down.

An outdated copy of the directory cannot be detected.
