# A new shard leader lets workers exceed their budgets

Status: fixed

The fix below is superseded by [repair leases](../repair-leases.md).

Found by a review of the code (a model), and shown in the simulation: two new workers read 96 records instead of 8 after a change of leader.

## Cause

A grant that waits for another repair's claim gave up its slot. For 1.5 s a new leader answers that every chunk may be claimed, so a worker kept taking grants, and then began all of them at once. That exceeded the reads that it had earned, and the concurrency that its links allow.

## Fix

Such a grant keeps its slot for four answers, which span that time. It also counts among the four repairs that may run without earned reads.

## Cost

A worker may leave slots idle for about 2 s after a failover. One without earned reads waits for up to 20 s while four of its grants are claimed.

## Test

`InterruptedRepairsTest.newShardLeaderAdmitsNoFurtherReads` and `WorkerTest.claimedGrantsKeepTheirSlotsUntilANewLeaderKnowsTheClaims`. Both failed without the fix.
