# One rule to replace a request

Supersedes the hedge conditions of [hedging and host selection](hedging-and-host-selection.md), and the second survey of [link scheduling](link-scheduling.md).

## Problem

Two mechanisms in a transfer replaced slow requests, with separate thresholds. A *hedge* duplicated a request by its age and rate, in three cases. A *second survey* moved a queued request if another host's prediction was half as long. Neither knew that leaving a source can cost a sub-block from every other source.

## Decision

`ReplacementRule` makes one comparison: a request is overdue when its remaining time exceeds a few times what another host needs. The planner then finds the cheapest way to do without it.

| Evidence | Remaining time |
| --- | --- |
| The host is offline | Infinite |
| Nothing has arrived, and a repeated survey shows a backlog of at least the request's age | That backlog. The request is withdrawn, and its host is neither suspected nor penalized. |
| Otherwise | By its rate so far, but from a fifth of its age to all of it. The request stays, and the first answer wins. |

Cancellation and reassignment of slow repairs became [lease expiry](repair-leases.md).

## Wrong guess: that replanning makes the second survey unnecessary

The first planner had only the hedge. A hedge's delay follows the other requests of the process, so when every request of the first wave is late, none is overdue. Simulated time to safety in seconds, seed 1, [as in the entry on plans](repair-plans.md#with-the-production-classes):

| Variant | `outage-400` | `outage-1000` | `skewed-links` |
| --- | --- | --- | --- |
| Hedge only | 8.3 | 28.05 | 38.25 |
| Moving at 3 times the median prediction, alone | 7.05 | 21.55 | 29.6 |
| The same, and unknown rates count as slow | 6.8 | 21.05 | 28.45 |
| The same at 2 times | 7.0 | 21.2 | 27.55 |
| At 3 times, without any penalty for wrong reports | 6.95 | 20.9 | 28.45 |
| **As one rule** | 7.0 | 20.95 | 26.15, with 401 chunks at risk instead of 422 |

The penalty no longer costs anything, so it stays as the defence against hosts that report no backlog and deliver slowly.

## What remains separate

- A download that has no plan asks its unreachable hosts again every 24 s. That replaces nothing: it is the only way to notice a returning host while another one trickles.
- The budget of 4% for duplicates. A withdrawn request duplicates nothing and is exempt.
- Writes do not repeat their survey, because they choose among all hosts.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/transfers.md) explains the model.

A request is *overdue* when its remaining time exceeds two or three times what other hosts need. Its progress shows that time; for a late read that has not started, a repeated survey does. Such a read is withdrawn. Any other request stays, and the first answer wins; these duplicates may add 4% to the traffic, unless they are much later or their host is offline.

A report is only a hint. A host whose requests become overdue is ranked by what it delivers, and no report can defer a replacement more than fourfold. A silent host is used last, probed, and reported to the failure detector.

A request fails after 12 s without a byte, or after 5 minutes plus 1 s for each kB moved. One that waits for a link or a host's memory gets a few bytes regularly, so waiting is not mistaken for silence.
