# `metadata status --wait-s` succeeded without a replica

Status: fixed

Found by the tester of upgrades and metadata (a model). One of three nodes had an unwritable disk. Its replicas vanished from the listing, the command succeeded, and the restart of the next node stopped every client.

## Cause

A node listed only its open replicas, and the command checked only the listed ones. An earlier tester had also seen it succeed while a voter had applied nothing after a restore. By reading, it compared with a first listing in which no log was open yet.

## Fix

A replica that cannot be opened is `failed`, also for the placement planner. A placed replica that its node does not list is `starting`, which covers nodes of 905709d. The command compares with the first listing in which every group has a leader.

## Cost

None.

## Tests

Both cases of `ReplicaListingTest` failed without the fix. Another tester (a model) reran the case, and saw it pass for one node.
