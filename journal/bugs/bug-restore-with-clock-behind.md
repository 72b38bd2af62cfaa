# A restore with a clock that is behind reuses versions and write epochs

Status: fixed

Found by a review of the manual (a model), which left the precondition to the operator.

## Symptom and cause

A restore set every log index to the wall-clock time. If the clock was behind an earlier restore or recovery, running gateways ignored the restored cluster group's lower versions, and write epochs fell below the fences on the hosts.

## Fix

The counters in `backup_directory/keys` include the higher of the cluster group's log index and the clock of 10 to 20 s ago. The clock stands for the shards, whose indexes a recovery derives from it. `metadata restore` and `metadata recover` start above that. Refusing to restore with such a clock was rejected: after a clock that had been years ahead, no restore would be possible.

The first version rounded the clock up. Its tester (a model) saw from the code that a correct clock then looked as if it were behind, so a recovery could jump an hour ahead, and a later one without that record would rank below it.

## Test

`KeyRevocationTest.restoreExceedsIndexesOfClockThatWasAhead`. It fails when the restore does not pass the index on.
