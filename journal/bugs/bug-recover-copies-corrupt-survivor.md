# `metadata recover` copied a corrupt survivor over an intact one

Status: fixed

Found by the tester of [the corruption fix](bug-corrupt-table-spreads.md) (a model). One of two survivors had a damaged block that nothing had read. After the recovery, 33 of 200 files were unreadable.

## Cause

A replica knew of damage only after a read, and a group without a leader reads nothing. Known damage only broke ties, so a corrupt survivor with one more log entry was chosen too.

## Fix

If there are several survivors, each verifies a temporary snapshot of its state first. If the most advanced one is corrupt and an intact one is behind, either choice may lose data, so the command refuses. The operator chooses by stopping a node.

## Rejected

- Verifying the latest Raft snapshot, as the expected-failure test assumed. A rebuild copies the applied state, which has newer tables.
- Completing the intact replica from the corrupt one's log, which would lose nothing. A rebuild must finish after a crash without any peer, so the entries would need a stored format of their own. It was not built.

## Cost

A recovery, and its dry run, first read all metadata on each survivor. A node that still runs 905709d is not verified.

## Tests

`GroupRecoveryTest.recoveryFindsCorruptionThatNoReadHasReached` and `corruptSurvivorDoesNotOverwriteIntactOneThatIsBehind`. Both failed without the verification. Another tester (a model) reran the case, and read all 200 files.
