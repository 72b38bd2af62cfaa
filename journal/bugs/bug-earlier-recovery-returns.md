# The survivor of an earlier recovery overwrote later writes

Status: fixed

Found by the tester of metadata replication (a model).

## How it showed

1. With five nodes, the survivor was killed during its rebuild. The other four went on without it. At its next start it completed the rebuild, and 83 of 95 acknowledged PUTs were lost.
2. With three nodes, A was recovered as the sole voter and killed, and then B was. When A returned it led beside B. It answered NoSuchKey for acknowledged keys, and 35 PUTs that it acknowledged were lost.

## Causes

Recovery fenced no other replica. A sole voter skipped its startup check after any rebuild, even one resumed after a restart, and counted as outdated only beside a log with several voters.

## Fix

- Recovery first fences every reachable replica, so they elect no leader until the rebuild or a later one has finished.
- A resumed rebuild is followed by a startup check.
- A sole voter is outdated beside any longer log with other voters. It stops, and its replica is deleted and rejoins once the group has a leader.
- No check passes while a leader with a majority has a lower term than some log, and such a leader adds no voter. The alert asks the operator to empty one side, because both may have acknowledged writes.

Four of five replicas that a recovery with `--accept-data-loss` left out cannot know of it while the recovered node is down. The manual says so.

## Cost

An interrupted recovery must be repeated.

## Tests

`GroupRecoveryTest`: `interruptedRebuildOfSoleSurvivorYieldsToLaterRecovery` and `rebuiltReplicaDoesNotOverwriteVotersThatWentOnWithoutIt`. Both failed with the fixes disabled. The original scripts were not rerun; the tester of the restore fixes (a model) saw a stale survivor rejoin without loss.

## A fault in the first fix

That tester also found that the outdated replica waited for a leader, while the later sole voter, if it restarted, waited for that replica. An open sole voter with a longer log now also causes the deletion. The first test's second case failed without that. `metadata status --wait-s` no longer ignores a retired replica, which may be about to rejoin; that has no test.
