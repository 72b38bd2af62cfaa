# Healthier chunks overtake one that keeps failing

Status: fixed

Found by a comparison of the manual with the brief (a model).

## How it showed

In the simulation, every attempt on a chunk with 5 of 9 pieces failed for three minutes. Ten chunks with 7 pieces, uploaded after the first minute, were all repaired meanwhile. The checker passed, because a granted chunk counts as started.

## Cause

A granted chunk is marked in its shard, and so is missing from the minimum that gates dispatch, for as long as it retries.

## Fix

A chunk is now blocked, as one without a target is, when an attempt fails 8 s or more after its repair began, or when it begins for the third time without a commit. The second rule covers rejected commits and workers that die on it. Nothing healthier starts until a piece is committed, or the chunk needs no repair, becomes unavailable or is deleted. The shard holds this state, so it survives reassignments and a new scheduler; a new shard leader gathers it again from the next failures.

A hold by grant age in the scheduler was rejected: a reassignment resets that age, and a transfer that is only slow would have stopped all healthier repairs.

## Cost

Such a chunk delays healthier ones until its failures yield evidence or end, and raises `repair_blocked`. A first attempt that is still transferring holds nothing, however slow it is.

## Test

`FailingTransfersTest.failingChunkIsNotOvertakenAndItsHoldEndsWithTheFailure` failed at 905709d with 10 healthier repairs. `FailedRepairsTest` checks both rules and their ends.
