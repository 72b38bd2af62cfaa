# The startup check waited for dead voters, and deposed working leaders

Status: fixed

A review of the code (a model) found the first two faults, and the tester of metadata replication (a model) the third.

| Fault | Cause | Fix |
| --- | --- | --- |
| Five replicas that restarted while a dead voter was being replaced waited for it forever. | No voter was suspended in a joint configuration, because the status had only the union of its voters. | The status has both parts. A voter may be suspended if each part that contains it has four or more voters. |
| A restarting follower that alone could not reach the leader made the others depose it. | The check suspended any missing voter. | It waits while a peer follows that voter. |
| A replaced node that returned with its disk could not replace another dead voter. | It counted as a non-voter only if no log named it, and its own stale log did. | The voters of a leader with a majority decide. The replica stores that leader's fence, so it cannot vote under its old configuration. |

`OldDiskModel` now includes the first and third rule. No entry was lost in 200,000, 50,000 and 100,000 runs with three, four and five voters.

## Cost

A restarted replica that cannot reach a working leader stays `waiting`, with an alert.

## Tests

`OldDiskModelTest.keepsEveryCommittedEntry` requires starts during a change. `RaftRuntimeTest.leaderThatMissesStartupCheckLeadsOnlyInLaterTerm` now requires that the leader stays, and then sends the suspensions itself. `replacesStoppedVoterWithAnotherNode` brings the replaced node back. Each failed with the fixes disabled. None of the three was rerun on real processes.
