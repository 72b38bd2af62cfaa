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

The result depends on free CPU time. Flapping hosts count as departures, which can end staging early in a small cluster.

## The limit of churn

The nominal limit sets the downloads against all uplinks. But a chunk's pieces are only on hosts that are older than its last repair. If repairs begin at health `h`, that is the fraction `h/30` of the hosts, and the chunks that the others hold must wait for the worse ones. With `N` chunks and uplinks of `U` pieces per second, a piece may be lost at a rate of at most

`U / (10 N) × (h/30) × ln(30/h)`.

That is greatest at 11 pieces, but near 10 no slow source can be skipped, and a departure during a repair loses the chunk. At 14 it is 3,200% per hour for `churn-070`, which has 2,500. Smaller repairs use more of the hosts, but no target below 30 beats that figure. So the fall of link use to 40% is inherent in repairing worst first.

The number of departures in 240 s is 167 on average, with a standard deviation of 13. `scripts/churn_model.py` repairs without latency, detection or waste. Cells count the seeds that lose chunks, of 30:

| Ideal repair | 2,000% per hour | 2,500 | 3,000 | 3,500 |
| --- | --- | --- | --- | --- |
| Worst first, to the least busy hosts | 0 | 2 | 19 | 29 |
| Worst first, to the emptiest hosts | 0 | 1 | 7 | 23 |
| Healthier chunks may use idle hosts, which `priority_order` forbids | 0 | 0 | 4 | 18 |

**So no loss on any seed is out of reach:** about one seed in 15 exceeds what ideal repair sustains.

`wimbrel bench links --workers 3 --chunks 2340 --reads-per-s 0 --churn-percent-per-hour 2500` runs the production classes under that churn. These runs had 2 s of detection, and memory for as many repairs as the scenario. A draft of the model met the same departures.

| Seed | 1 | 2 | 3 | 4 | 8 | 9 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Departures | 202 | 202 | 181 | 173 | 184 | 183 | 171 |
| The model's first row: chunks lost, or worst health | **219 lost** | **866 lost** | 12 | 10 | 12 | 12 | 12 |
| Wimbrel | **3 lost** | **572 lost** | 14 | 12 | 11 | 14 | 12 |
| A cap of 6 instead of 8 per [age group](bugs/bug-pieces-accumulate-on-old-hosts.md) | | | 14 | 12 | 13 | 13 | 12 |
| That cap, and no chunk stops at safety | 2 lost | 135 lost | 14 | 11 | 12 | 14 | 13 |
| That cap, and safe chunks are never held back | | | 14 | 12 | 13 | 14 | 12 |
| No stop at safety, and a limit of about three times as many started repairs | 839 lost | 475 lost | | | | | |

Seeds 3 to 12 are the hardest of the ten that the model survived. Nothing was changed for them. On real processes, `churn-070` with the seeds 101 and 102 lost no chunk and passed every check; their worst sampled health was 13 and 14.

- **Wrong guess: that the concurrency limit left the fast hosts idle.** A deeper queue was worse, probably because its repairs wait until their sources have left.
- Choosing the emptiest targets gained the model 1 to 4 pieces of health. The tighter cap on age groups approximates that, and helped only where chunks were lost anyway.
