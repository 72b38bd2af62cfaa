# Manual backups displace scheduled ones

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

Retention counted files. Eight runs of `metadata backup`, for example around an upgrade, made the next scheduled backup delete the two days of history that an operator needs to undo a mistake.

## Fix

A scheduled backup starts at least one interval after its predecessor, so the file names already tell the two kinds apart. Only those count, and everything older than the oldest kept one is deleted. A separate name for manual backups was rejected: released builds would not list them, and nothing would ever delete them.

## Cost

Manual backups stay for the retention period, in addition to the scheduled ones.

## Test

`BackupFileTest.manualBackupsDisplaceNoScheduledOne`. With every file counted, as before, it fails.
