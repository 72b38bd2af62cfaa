# A subscriber that a recovery brings back cannot upload

Status: open, with no fix attempted and no test

Found once by the tester of the operator's tools (a model). Only the cluster group was recovered, from a survivor that had missed a `subscriber delete`. The subscriber returned and `rotate-key` succeeded, but its PUT got `NoSuchBucket`.

## Cause

By reading, the shard lost nothing, and keeps the subscriber closed (`FileCommands.closeSubscriber`). Its bucket was empty, so no file is affected.
