# A metadata disk filled while a large replica was leaving it

Status: fixed

Found once by [a run with 300 million chunks](../replica-placement.md) (a model).

## Cause

A node counted every outgoing replica as space about to be freed, and kept no reserve for it. A large replica takes minutes to leave, and grows meanwhile, because its transfer retains a snapshot. The node's small replicas, which would have left in seconds, began to move only 60 s before the disk was full.

## Fix

When the planner considers moving a replica off a node, outgoing replicas of more than twice its size count as staying. Counting no outgoing replica as freed was rejected: one low disk would evict every replica before the first move had ended.

## Cost

Small replicas may leave a node and return after the large one has gone. If no other node has room, the disk can still fill; its replicas then [stop, and resume by themselves](bug-replica-stays-failed.md).

## Test

`DiskBudgetTest.smallReplicaLeavesBeforeLargeOutgoingReplicaFillsDisk`, which failed without the fix. The run with 300 million chunks was not repeated.
