# Four slow transfers stop a new worker

Status: fixed

The fix below is superseded by [repair leases](../repair-leases.md).

Found by a review of [the read budget](bug-read-bound-under-faults.md) (a model), and shown in the simulation: with eight transfers that take ten minutes, two new workers repaired none of 100 other chunks in 29 s.

## Cause

A worker without earned reads runs four repairs, and earns reads only by commits. One host can delay a transfer that depends on it for minutes.

## Fix

A repair older than 20 s no longer counts among the four. The scheduler still grants the worst chunk first, so the budget can delay repairs but not reorder them.

## Cost

While nothing commits, a worker reads four more records every 20 s. A hundred such chunks at the head of the backlog still take two new workers four minutes to pass.

## Test

`InterruptedRepairsTest.transfersThatTakeMinutesDoNotStopNewWorkers`, which failed without the fix. The simulation checks the order at every grant.
