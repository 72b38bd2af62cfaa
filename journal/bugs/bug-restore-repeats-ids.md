# A second restore of one backup issues the same ids

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

A restore skipped 100,000 host and subscriber ids from the backup's own state. Restoring the same backup again therefore gave the next subscriber the id of one created between the restores: 100,003 both times. A slow upload of the first could commit into the second's bucket, and running processes keep connections and statistics by host id.

## Fix

Each node of the cluster group records the next ids in `backup_directory/keys`, which a restore already needs. The restore skips from the highest record on any node. The existing gap covers the last second, which may be unrecorded.

## Rejected and wrong attempts

- Ids from the clock: a 32-bit id cannot hold both decades and an import of 10,000 hosts just after a restore, and large ids lengthen every chunk record.
- A random gap only makes a collision less likely, and uses up the id space.
- The first version put the counters in file names, as for keys, and deleted superseded files. A file then vanished every 10 s, which would make an operator's `cp -r keys` fail. Each node now replaces one file of its own.

## Cost

One small synced write, and one listing of `keys`, per node every 10 s. With `--allow-revoked-keys` and every node's directory lost, only the backup's ids are known.

## Test

`KeyRevocationTest.secondRestoreOfBackupIssuesOtherIds`, on a real metadata node. Without the fix it failed with "100003 to be greater than 100003".
