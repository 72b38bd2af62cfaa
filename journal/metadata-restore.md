# One mechanism for recovery and restore

[Continuous backup](continuous-backup.md) supersedes the restore of a full backup alone.

## Problem

Recovery from one survivor and restore from a backup both discard a suffix of acknowledged history. Epochs and ids from that suffix still exist on hosts and in running processes, and a replica that holds the suffix may return.

## Options

These were compared by analysis; only the last was built.

| Option | Why not |
| --- | --- |
| SOFAJRaft's `resetPeers` on the survivor | The new log reuses indexes that a returning replica has already applied, so their states diverge silently. |
| A generation number that makes older replicas erase themselves | A second protocol that deletes data automatically, and every epoch still needs its own rule. |
| **Restart from a snapshot whose term and index are beyond the old log** | Chosen. An old replica is merely behind, so ordinary snapshot installation overwrites it. Epochs and versions are log indexes, so they advance too. |

A fixed jump would give the same position when one backup is restored twice. The position is therefore the wall clock: microseconds for the index, which stays below 2^53 for JSON readers, and milliseconds for the term.

## Wrong guesses

- The first plan ran the restore on every node. With more than three nodes, a forgotten one could let a group start empty. A seeded replica now joins the initial voters wherever it is, so one node suffices.
- The first version required restarting every other role, whose cached cluster view kept hosts and subscribers that no longer existed. `restore_version` now resets those views.
- A checksummed plain copy would expose host keys and S3 secrets, so backups are encrypted. A header checksum and a key check value tell damage from a wrong key.

## Evidence

`MetadataIT` takes a backup, has repair move every piece to hosts that the backup does not know, deletes a file and trashes its pieces, destroys all three replicas, restores on one node and reads every file. `BackupFileTest` rejects a bit flip in every byte of a backup, and every truncation. Backup and restore times have not been measured at full size.
