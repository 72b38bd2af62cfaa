# The client audit allowed any error in three phases

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

Any request could fail throughout `pause_roles`, `kill_all_processes` and `replace_metadata_disks`. A fenced upload, and any copy whose source had changed, could fail everywhere. After one timeout, the first phase had stopped requiring 30 pieces.

## Fix

- A failure must fall within the step that stops all hosts, all processes or a metadata majority, or 10 s after it. Requests before the first phase and after the last count too.
- Only a copy onto its own key may fail, and only if the record has a concurrent write of that key.
- The first phase's second repair waits for the detection, and must reach 30 pieces under load. Its first repair still races with the detection, where only the threshold is promised.

## Runs

All shared 8 cores with other clusters. Only the last passed as a whole, and none showed a wrong byte.

| Commit | Part | Result |
| --- | --- | --- |
| fefca08a | All phases, and the first 15 checks | 83,291 operations were linearizable. [Three copies failed](bug-copy-fails-after-overwrite.md). One phase's command timed out at a load average above 130. The machine then ran out of memory, which failed three requests and a restart; the node that stayed down failed the last three phases. Two checks failed, as below. |
| 8895736b | All phases, and those two checks | 98,476 operations were linearizable. Two copies failed in the same way; all else passed. |
| 4adf3134 | The last nine checks | Did not start, because its ports were reserved. |
| 4adf3134 | The same | `restore_backup`, `recover_lost_majority`, `spread_relabelled_hosts`, `damage_host_index`, `count_returned_pieces`, `report_total_outage`, `quarantine_corrupt_host` passed. The run was stopped for lack of time, without `record_incident`, `distrust_returning_hosts`. |
| 23dfd102, with the rewrite of recovered records | Everything | Passed; 67,626 operations were linearizable. |

Both failed checks were wrong. `enforce_limits` did not skew the clock of the signer from `awscrt`. `report_loss` expected 407 unavailable files and got 406, after the cluster had adopted 133 pieces that the check did not count.

[The promise audit](../promise-audit.md) lists the promises that the audit does not test.

## Cost

None for the system.

## Test

`scripts/audit/test_availability.py` has accepted and rejected failures. It cannot run against the old audit, which lacks that module.
