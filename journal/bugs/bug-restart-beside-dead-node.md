# With three nodes, one dead node and one restart stopped every read

Status: fixed

It is fixed, except for a second restart before the dead voter is removed, for which no fix is possible.

Found by the fault campaign (a model).

## How it showed

Kill one of three metadata nodes, wait 12 s, and restart a second. No GET succeeded in the next 60 s, until the first node returned.

## Cause

A restarted replica may have an old disk, so it needs every voter's answer. A dead voter was replaced only if a fourth node existed.

## Fix

The leader of three voters removes a dead one. The majority remains two, but every write is now on both remaining voters, so a restart needs only the other's answer. The startup check is unchanged. The replica is added again once it is active.

- A voter whose port refuses connections, or whose replica has failed, is removed after about 3 s. It could not have helped before its own startup check, which needs both peers.
- A silent voter may be paused or cut off, and return without a check. It stays for `metadata_replacement_delay_s`.

The removal must use joint consensus, as SOFAJRaft 1.4.1 always does. Otherwise an uncommitted entry on one replica could excuse the third voter's answer. `OldDiskModel` now removes and adds voters: 0 of 200,000 runs with three voters lost an entry.

## What cannot be fixed

Let A and C fail together, and C return. B cannot distinguish that from a history in which B was cut off, A and C committed a write, A died, and C returned with an earlier disk. Whatever lets B and C proceed in the first history loses the write in the second; the model loses entries with that rule (`ANY_GROUP_SIZE`). The only remedy is that A and C cannot commit without B, which is the removal. The documented deployment therefore has five nodes.

A marker in `/dev/shm` could prove that a disk is current after a process restart. It was rejected: it does not survive a reboot, and a stale marker vouches for an old disk when a node returns to an earlier machine.

## A fault in the first fix

`MetadataMembershipIT` failed once. It restarts each node as soon as every replica is `active`, and then stops a fourth for good. A restarted replica was active but not yet a voter again, so its group depended on the stopped node. An active replica that does not vote is now listed as `changing`.

## Cost

Two changes of voters per restart of a node in a group of three. If a removed node returns and another fails before it has been added again, the group waits for that other node. It also waited forever [if that node lost its disk](bug-empty-disk-among-two-voters.md).

## Tests

`RaftRuntimeTest.twoOfThreeRestartWithoutStoppedVoterAndLoseNothingToAnOldDisk`, `DeadNodeIT` with three nodes, and `OldDiskModelTest`. The first two failed with the removal disabled. In the rerun on real processes, a GET succeeded 7.8 s after the restart.
