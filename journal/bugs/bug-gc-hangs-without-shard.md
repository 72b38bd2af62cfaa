# `gc` waits for 12 hours if a shard fails during the pass

Status: fixed

Found by the tester of the operator's tools (a model): `gc` still ran 70 s after two of three metadata nodes were killed.

## Cause and fix

Commands with long jobs checked for a leader only before the job, whose call was then retried until the job's own timeout. `fsck`, `loss` and `capacity` shared that code. The check now repeats every 2 s while the job runs, so the command fails after the documented 20 s.

## Test

`ClusterAccessTest.jobFailsWhenItsShardFailsAfterItsStart`. It times out without the repeated check.
