# Stale backup targets when every metadata node is lost

## Problem

Three targets passed [verification](backup-target-identity.md) without a surviving replica, and revived the keys that were revoked after their last write: a file system snapshot rolled back in place, the original after `--new-target`, and a directory of an earlier release.

## What cannot be known

Take two histories. In the first, every metadata node is destroyed at time T. In the second, the target is snapshotted at T, a key is revoked at T + 1 h, the nodes are destroyed, and the snapshot is rolled back. The target and the saved credentials are then identical in both, byte for byte. A restore that reads only those must keep the key in both or distrust it in both. The same holds for a replaced target that could not be written again.

So the decision needs a witness from after T, or must distrust the keys.

## Options

These were compared by analysis.

| Option | Result |
| --- | --- |
| The saved credentials as witness | They were saved before the revocation. |
| Hosts as witnesses | A sealed version on many hosts cannot be forged, only withheld, so this would be automatic and nearly exact. It needs a stored record that is not a piece, says nothing about revocations before the upgrade, and fails just when few hosts answer. Not built. |
| Replace every key in each such restore | 60,000 subscribers need new keys in an emergency, although the target is nearly always current. |
| Write a tombstone to the old target in `--new-target` | It is usually unreachable, and covers one case of three. |
| **The clock and the operator as witnesses** | Chosen. |

A revocation is acknowledged only once the target has it, and the cluster writes its clock there every 10 s, as release c54e3a56 did. So a target is complete up to its last clock, and only revocations between that and the cluster's end can be missing. The restore takes the present for that end, and refuses a target that is over 15 minutes old. With `--stopped-at`, the operator supplies the end, and the target must reach within a minute of it.

We had rejected this because a long outage looks like a stale target. It does, and that is the reason to ask: the old default answered "outage" by itself.

## What remains

A key that was revoked in the 15 minutes before the restore can return if the target was also rolled back within them; `--stopped-at` narrows that to a minute. An operator who copies the time from the refusal attests nothing. A clock that is behind at the restore lengthens the window by as much.

## The default directory

`backup_directory` defaulted to a relative path, which is private on each machine. The cluster adopted its first leader's, so after an election backups stopped and rotations exited with status 1, and losing that machine lost the target. No default can name shared storage. `init` therefore refuses metadata nodes on several machines until `backup_directory` is set.
