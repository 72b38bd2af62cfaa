# A few small repairs raise a worker's budget by half

Status: fixed

Found by a review of the tests (a model): the bound of `RepairBudgetTest` had been eased from 5/4 to 3/2. With the original bound, 30 small repairs among large ones raised the budget from 41 to 61.

## Cause

The budget divides a decaying sum by the mean duration of repairs. Every repair had at least a tenth of the full weight in that mean, so those 30 shortened it by a quarter.

## Fix

A repair's weight is the larger of its relative size and its relative duration. Chunks of equal size are unaffected. The cost is that the mean takes some hundred repairs to follow a change from large chunks to only small ones.

## Test

`RepairBudgetTest.smallRepairsAmongLargeOnesDoNotMultiplyTheBudget` has the bound of 5/4 again, and failed without the fix.
