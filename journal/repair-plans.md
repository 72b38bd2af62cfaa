# Choosing a repair's plan

## Problem

A chunk at risk can build `count` spare pieces from `19 - count` sources, or any pieces from ten whole ones. The smallest count moves the fewest bytes, but can skip only one source, and a tenth of the reference hosts are six times slower than the fastest.

## Rules, on ideal links

`PlanRuleModel` has FIFO links of known rate and three repairs per host. A worker sees a survey that is 170 ms old, and its own requests since. Cells give the seconds from the first grant to safety, and the pieces downloaded per chunk. One seed.

| Rule | `outage-400` | `outage-1000` | `skewed-links` | `emergency-500`, a tenth |
| --- | --- | --- | --- | --- |
| Whole pieces | 10.4; 10 | 41.9; 10 | 41.9; 10 | 96.7; 10 |
| Earliest finish, the old rule | 6.8; 6.1 | 29.2; 6.9 | 26.7; 6.7 | 90.7; 9.3 |
| Fewest bytes | 5.7; 2.2 | 29.7; 3.0 | 31.9; 4.1 | 88.9; 3.7 |
| Link time × backlog | 4.3; 3.3 | 19.8; 4.3 | 26.2; 4.8 | 51.1; 5.2 |
| **The same × √(time per byte)** | 4.3; 3.4 | 19.4; 4.3 | 23.2; 5.1 | 50.7; 5.2 |

Both obvious rules lose nearly all of the code's gain on the largest case: one fills the fast links, the other the slow ones. The square root matters only on skewed links, where a slow link takes longest to work off a wrong choice. A search over exponents of 0.5 to 1.5 for the time per byte, 1 and 2 for the backlog, and constant or proportional base backlogs found nothing better.

`emergency-500` thus needs 50.7 s on ideal links. With 2 s of detection and a failover, its target of 55 s leaves about 2% for protocol bytes and clients.

## With the production classes

The link simulation, changed for these runs to load chunks at 20 pieces and detect in 1.5 s. Time to safety in seconds, seed 1. Each row changes the one above; the rows were measured while the link controller and the concurrency limit were also changing, so compare only neighbours within a group.

| Change | `outage-400` | `outage-1000` | `skewed-links` |
| --- | --- | --- | --- |
| Link time × predicted duration | 8.15 | | 32.55 |
| × √(time per byte) | 7.6 | | 35.4 |
| The backlog without the round trip | 7.45 | 22.85 | 33.95 |
| Only overdue requests count against a host | 6.95 | 21.95 | 31.35 |
| *With a faster rise of the concurrency limit:* | 8.3 | 28.05 | 38.25 |
| Hosts of unknown rate count as slow | 8.1 | 22.95 | 28.9 |
| [Queued requests move](request-replacement.md) | 6.8 | 21.05 | 28.45 |

- **The round trip is not load.** While backlogs are short it made a distant host look several times dearer, and a fifth of the repairs took whole pieces from the nearest hosts.
- **Honest hosts were punished.** Repairs that begin together all read empty queues, so their requests are late. That raised a host's penalty for 30 s, and slow links then idled.
- **A host of unknown rate counted as fast,** so that a transfer would measure it. The first wave gave such hosts up to 24 s of work.

## What did not help

| Idea | Result |
| --- | --- |
| A price per byte instead of per link time | 13.4 s instead of 11.6 in an early case, although 25% fewer bytes moved. The slow links are the constraint, so their bytes must cost more. |
| A price that rises exponentially with the backlog | 13.05 to 13.4 s in the same case |
| A base backlog, so that idle fast links are not free | Within 0.2 s on `outage-400` and `outage-1000` |
| Waiting 400 instead of 200 ms for a survey's last answers | No difference in simulation. We kept 400 ms, because a busy worker reads answers late, and each missing answer costs a piece. |
| Multiplying a worker's unreported requests by the number of workers | 0.15 to 0.3 s better with 3 workers. Not adopted: with 133, one request would count as 133. Not measured there. |

## On real processes

22 to 35% of the repairs chose whole pieces in the reference and skewed scenarios. [Benchmarks](../docs/benchmarks.md#outages-on-one-machine) has the final times. These runs led there, one each:

| Build | Machine | `outage-400`, s | Others, s |
| --- | --- | --- | --- |
| The code, with the old repair engine | 8 busy cores | 12.6 | |
| With leases, and the rule up to the penalty | The same | 10.3 | |
| With the replacement rule | 32 cores, often preempted | 12.4; 8.3 | `outage-1000` 23.5, `skewed-links` 33.6, `bad-sources` 37.3, and `outage-400` with Reed–Solomon 15.2, or 1.16 times `limit_s` |

In the 33.6 s of `skewed-links`, the medium and slow uplinks were 97 to 100% busy from the second tenth to the seventh. They were under 40% busy in the first, which includes detection, and 24% in the last. The last chunk was granted at 26.4 s, and the median one took 14 s from its grant to its first piece. So deep queues and their tail stand between that run and the simulation's 26 s.

With `erasure_code` set to `reed_solomon`, the final engine took 15.1 s on `outage-400` and 48.2 s on `outage-1000`, in one run each on 16 cores. That is 1.18 and 1.04 times `limit_s`, against 1.26 and 1.11 for c54e3a56. So the code accounts for most of the gain.

[Contributions](contributions.md#hard-disks) compares the plans on the hard-disk model.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/transfers.md) explains the model.

A read takes the plan that ends first, and decodes only if that is clearly faster. A repair takes the one that adds least to the backlogs of its sources' links and disks; during an outage no link counts as idle. A chunk at risk builds spare pieces first, and more of them to skip slow hosts. Frames that have arrived cost nothing in a later plan.

A contribution to a spare piece is a stored range. For any other, the host reads its whole piece, so busy hard disks make whole pieces cheaper. Hosts of protocol version 4 serve only stored bytes. A forged contribution counts as a corrupt piece.

If the reliable hosts allow no plan, the download tries every recorded piece, including offline, quarantined and unreadable ones, and asks unreachable hosts again every 24 s. A repair's first attempt ends when offline hosts leave fewer than 10 sources. Missing, corrupt and recovered pieces are reported to the shard.
