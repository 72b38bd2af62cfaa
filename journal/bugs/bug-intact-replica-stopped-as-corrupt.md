# An intact replica could be stopped as corrupt

Status: fixed

Found by a developer (a model) who reread [the corruption fix](bug-corrupt-table-spreads.md). No release had it.

## Cause

The store remembered every failed read until its process restarted, including two that show no damage:

- A temporary I/O error, such as a lack of file descriptors.
- A verification that outlived its Raft node, whose successor had deleted the snapshot.

## Fix

After an I/O error the store reads all its tables, 5 s later and then at doubling intervals. If that succeeds, the replica starts again. A node that stops awaits its verifications.

Ignoring I/O errors was rejected, because an unreadable sector is one.

## Cost

A node's restart may wait for one verification. A disk that fails repeatedly stops and starts its replica each time.

## Tests

`MetadataStoreTest.temporaryIoErrorIsClearedOnceEveryBlockIsReadable` and `RaftRuntimeTest.verificationDoesNotOutliveItsNode`. Each failed without its part of the fix.
