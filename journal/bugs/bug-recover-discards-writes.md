# `metadata recover` discarded writes that other replicas held

Status: fixed

Found by a review of the code (a model), and listed in the manual as a precondition for the operator.

## How it showed

Write through two of three nodes, make those two unreachable or let their replicas fail, start the third and run `metadata recover`, as the `metadata_replica_waiting` alert suggested. The command succeeded. When the two returned, they installed the survivor's snapshot, and the acknowledged writes were gone.

## Cause

- Recovery treated every replica without an open log as lost, and waited only for starting ones.
- It chose the survivor from one survey and did not stop the other replicas. If all answered but had no leader at that moment, two of them could still elect one, and acknowledge writes that the survivor lacked.

## Fix

- The command refuses while a member or a voter does not answer, or has a failed replica. `--accept-data-loss` overrides that. A node that answers with an empty disk needs no option, because nothing is left to discard.
- It first raises the fence of every open replica to the new position, so that none can vote or acknowledge. Only then does it survey again and choose the survivor.
- A group counts as led if any active replica follows a leader, even one that the command cannot reach.

Refusing only when the reachable voters are a minority was rejected: one of a reachable majority may have an old disk, which is why the group waits in the first place.

## Cost

Scripts that recover with stopped nodes need the option. An interrupted recovery leaves its group fenced until the command runs again.

## Tests

`GroupRecoveryTest`: `recoveryKeepsWritesOfFailedReplicas`, `replicasThatReturnAfterRecoveryDiscardDivergentEntries` and `recoveryFencesRunningReplicasBeforeItChoosesTheSurvivor`. Each failed with the fixes disabled. On real processes with two paused nodes, the previous build lost 5 of 5 PUTs; now the command refuses, and all 5 read back. The variant with failed replicas ran only as a test.
