# An outage of the backup volume expired the trash that its backups needed

The handling of volumes is superseded by [a backup target that can be verified](../backup-target-identity.md).

Status: fixed

Found by the tester of hosts and maintenance (a model). Hosts had 7% free, and `backup_directory` returned I/O errors for 15 s. Within 5 s all trash was gone, and a restore returned 10 of 10 deleted files without a piece.

## Cause

`Files.isDirectory` and `Files.exists` return false after an error, so the node reported that it had no backup. By reading, an unmounted volume did the same. The same calls decided whether a rebuild applies its log, whether a replica has an identity, and whether `init` may write a master key.

## Fix

Those decisions now fail unless the path is known to exist or to be absent. A node also stores the last listing of each volume, which it identifies by the creation time of `backup.lock`. The backups of a volume that has disappeared still count.

Treating a missing directory as an error was rejected: the node creates it again below the mount point.

## Cost

After `backup_directory` is moved or deleted as a whole, early expiry respects its backups for up to `trash_retention_s`. A node lists the directory at least once a minute, so it may miss a manual backup that is unmounted sooner.

## Tests

`KnownBackupsTest.unreadableDirectoryIsNotEmpty` and `backupOnUnmountedVolumeCountsUntilRetentionEnds`. Each failed without its part of the fix. Another tester (a model) reran the unmounted case, and lost no file.
