# `metadata recover` took an unreadable log for an empty one

Status: fixed

Found by the tester of [the survivors' verification](bug-recover-copies-corrupt-survivor.md) (a model). The last block of the chosen survivor's log became unreadable after its start. The recovery succeeded, overwrote the intact survivor, and lost 40 of 50 files.

## Cause

SOFAJRaft returns 0 as the last index if its iterator fails. The rebuild reopened the log, applied nothing, and deleted it. The verification had read only the applied state.

## Fix

A rebuild must reach the index that its survivor reported. The verification also reads the unapplied entries, so that the command fails before it changes anything. It also fails as soon as the rebuild does, instead of after 30 minutes.

The log's damage flag could not serve: a recovery from logs that were already damaged must succeed.

## Cost

The unapplied entries are read twice.

## Test

`GroupRecoveryTest.unreadableLogIsNotTakenForEmpty` failed without the verification, and also without the required index. Another tester (a model) saw the command refuse, stopped the damaged node, and recovered 50 of 50 files.
