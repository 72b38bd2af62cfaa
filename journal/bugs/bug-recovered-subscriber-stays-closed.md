# A subscriber that a recovery brings back cannot upload

Status: refuted

This is the state of an interrupted deletion; the recovery steps now name it.

Found once by the tester of the operator's tools (a model). Only the cluster group was recovered, from a survivor that had missed a `subscriber delete`. The subscriber returned and `rotate-key` succeeded, but its PUT got `NoSuchBucket`.

## Cause

By reading, the shard lost nothing, and keeps the subscriber closed (`FileCommands.closeSubscriber`). Its bucket was empty, so no file is affected. The operator had deleted it, so refusing its uploads breaks no promise, and the manual says to repeat the deletion. That was not run after a recovery.
