# A chunk whose hosts returned twice counts as blocked

Status: fixed

Found by a review of the code (a model), and shown by a unit test.

## Cause

A chunk that begins for the third time without a commit is blocked. The count included repairs that had ended because the hosts returned, however long ago. Its third, ordinary repair was then reported as blocked, and held all healthier chunks until its commit.

## Fix

The leader forgets the count when an attempt ends and the chunk needs no repair. That costs nothing.

## Test

`FailedRepairsTest.repairsThatReturningHostsEndedDoNotBlockTheChunkLater`, which failed without the fix.
