# Stopping at safety under sustained churn

## Problem

With [leases](repair-leases.md) and [spare pieces](repair-plans.md), every chunk at risk stopped at safety. `scenarios/limits/churn-070.json` then lost 117 of 2,340 chunks on an idle machine, and 190 on a busy one. The previous release lost 26 and 0 in two runs. Its read budget had happened to limit how many repairs could stop early.

## Cause

That scenario's churn destroys about 360 pieces per second, and the uplinks carry 580. Repair must thus build 0.6 pieces for each one that it downloads.

| Repair | Pieces built per piece downloaded |
| --- | --- |
| 1 to 4 spare pieces | 0.5 to 0.6 |
| Whole pieces, from 17 to 22 | 0.5 |
| Whole pieces, from 19 to 30 | 1.1 |

Stopping at safety defers work, at a price. That pays if the emergency ends, and here it does not. A [margin](safety-margin.md) does not help either: further spare pieces cost as much as the first.

## Options

Three variants ran side by side on a machine at a load of 100, so only their order means anything. One run each.

| A chunk at risk is completed | Chunks lost |
| --- | --- |
| Always | 217 |
| If it already has a spare piece | 1,069 |
| While over half of the recent ones have a spare piece | 1,247 |

We expected the last to win, because it needs no estimate of churn. But a chunk shows the repetition only after its first repair was wasted, and chunks rebuilt from whole pieces never show it. Always completing gives up the code's gain in every outage.

## Decision

`StagingRule` counts the updates in which hosts went offline since the emergency began, so a mass outage counts about once. When they reach one host in 20, each chunk at 20 has lost about one piece, and repairs complete their chunks until none has been at risk for a minute. The rule has no time constant for churn. At 2% per hour among 5,000 hosts it applies after 2.5 hours.

Side by side on 8 cores each of an otherwise lightly used machine, one run:

| Build | Lost | At risk after 225 s | Worst health then | Checks |
| --- | --- | --- | --- | --- |
| With the rule | 0 | 529 | 17 | Passed |
| c54e3a56 | 0 | 1,475 | 13 | Failed `no_stall` |

Other seeds were not run, and the result depends on free CPU time. Flapping hosts count as departures, which can end staging early in a small cluster.
