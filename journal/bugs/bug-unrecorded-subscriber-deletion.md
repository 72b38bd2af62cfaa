# A committed subscriber deletion was reported as a failed rotation

Status: fixed

Found by the tester of the operator's tools (a model). With the backup volume unmounted, `subscriber delete` committed, but told the operator to repeat a rotation. A second run said that the bucket did not exist, and `actions` never listed the deletion.

## Cause

Rotations and deletions shared one error message. Both recorded their action only after a successful response, although this error follows the commit.

## Fix

The error says that the subscriber is deleted, and that the nodes store the deletion without another command. Both commands record the action before they fail. The exit status stays 1, because a restore would still revive the key.

## Test

`BackupVolumeIT.reportsCommittedRevocationsThatVolumeLacks`, which failed without the fix.
