# A delayed copy of an operator's request reverts a later one

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

The RPC client repeats a request on another node after 3 s, and the first copy can still arrive, for example from a TCP connection that a partition had stalled. The cluster group's commands were idempotent only when nothing came between the copies. A late rotation made its key valid again after the next rotation had revoked it. The same held for a creation after a deletion, `repair pause` after `resume`, and `host drain` after `cancel-drain`. Two concurrent `exclude-shard` commands could also lose one change, because each wrote back the whole list.

This was shown on the state machine, not with a delaying proxy.

## Fix

From feature level 3, each of these requests carries the cluster version that its sender read, and is rejected if its subject changed since. A sender that is still waiting reads again and repeats; a late copy has no sender. A table of request ids was rejected: it needs expiry, and would not cover the lost update.

## Cost

One more read per command.

## Test

`ClusterStateMachineTest.delayedCopyOfRotationOrCreationRevivesNoKey` and `delayedCopyOfPauseOrDrainRevertsNoLaterCommand`. Both fail without the version check.
