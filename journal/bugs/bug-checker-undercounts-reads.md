# The checker undercounts repair reads after a leader is killed

Status: fixed

Found by a review of recorded runs (a model): `five-replicas` reported 1.88 reads per repair, below the possible minimum of 2.

## Cause

Replicas traced their read counters once a second, so a kill lost up to a second of reads, while the commits were traced at once. And a commit that its leader replicated but never applied was read only by followers, whose reads have another counter.

## Fix

A replica traces its counters after each repair read, before the answer or the commit becomes visible. The event names the log entry and whether the replica led. For an entry that no leader applied, the checker counts one follower's reads.

## Cost

One more trace event per batch of grants or commits, only while tracing is on.

## Test

`RepairCoordinatorTest.readsAreTracedBeforeTheirAnswers`, whose steps found no event at 905709d, and `LeaderlessReadsTest`, which failed with 1 read instead of 2 when the checker left out the followers' reads.
