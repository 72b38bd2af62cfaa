# One paused metadata node stops all backups

Status: fixed

Found by the tester of the operator's tools (a model).

## Symptom and cause

A node was paused while it wrote a backup to the shared directory. No backup followed for the 107 s of the pause, no backup alert was raised, and `metadata backup` hung. Every writer waited without a limit for a file lock, which protected the one partial file.

## Fix

Each writer has its own partial file, so the lock only avoids duplicate work. A waiter goes ahead without it when no partial file has grown for 30 s. A partial file that was not written for 2 minutes is deleted. A timeout that only raised the alert was rejected: there would still be no backup.

## Cost

While the holder is paused, each backup starts 30 s late, and two nodes may write the same one.

## Test

`BackupLockFileTest.stalledWriterBlocksNoOtherAndKeepsItsOwnFile`. It times out when the wait has no limit.
