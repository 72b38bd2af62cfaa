# A long-delayed duplicate of a write could apply twice

Status: fixed

## Symptom

Found by a review of the code (a model). It was not seen on real processes. A unit test with a small table applied one request twice.

## Cause

A shard remembers the results of its last 2^20 writes. An attempt that is held up for longer, as in a paused node that relays it, looked new. A repeated PUT or DELETE would revert later writes.

## Fix

Every write carries the shard's count of writes from before its first attempt. From feature level 3, the shard rejects an unknown request if more writes than it remembers have followed that count.

## Rejected options and wrong guesses

A timestamp in the request needs no extra call, but would make writes depend on the clocks of gateways.

## Cost

Writes without data, such as deletions, now also need the cached write epoch: at most one more round trip, when the gateway has not asked that shard within a second.

## Test

`FileCommandsTest.rejectsDuplicateThatArrivesAfterItsResultWasEvicted` failed with the fix disabled.
