# One lost disk stopped a group that had removed a voter

Status: fixed

## How it showed

Pause node A of three until it is [removed as a voter](bug-restart-beside-dead-node.md), restart B with an empty disk, and resume A. Release 905709d, which removed no voter, served again after 2 s. Release c54e3a56 waited for `metadata recover`.

## Cause

The voters were B and C. An empty disk gets a new replica id, and the change to that id needs the vote of the lost one.

## Options

| Option | Verdict |
| --- | --- |
| Remove no voter | Not built. Any restart beside a dead node would stop the group again. |
| C rebuilds the group, as `metadata recover` does | Not built. C holds every write, but a rebuild changes ids and reconciles every host. |
| C makes itself the sole voter, and adds the others | Not built. Writes would be acknowledged by one disk meanwhile. |
| The empty replica takes the lost id | Chosen. An empty disk is the oldest possible copy, so the startup check and its model already cover it. It works without A. |

The id is inherited only in a configuration of two, and only while every other voter is active. An active voter has passed its own check, so the rule assumes nothing about a second disk. If C has restarted too, the group still waits for an operator. Writes resume once B has C's state, which takes a snapshot transfer.

## Tests

`RaftRuntimeTest.emptyDiskAmongTwoRemainingVotersCatchesUp` fails without the change, with A running and with A stopped. `emptyDiskAndOldDiskOfTwoRemainingVotersWait` covers the refusal.
