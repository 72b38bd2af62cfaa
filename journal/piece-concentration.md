# Pieces concentrate on fast hosts

## Problem

In [the policy model](returned-pieces.md#placement), comparing four hosts by speed put 94% of the pieces on the faster half. We took that for an upper bound, because production code accepts any host up to four times slower than needed unless the chunk is at risk. That guess was wrong.

## Measurements

Local clusters on an 8-core VM, one run each; all passed. Of the hosts, 60% have 50 Mbit/s and a round trip of 20 ms, 30% have 20 Mbit/s and 80 ms, and 10% have 8 Mbit/s and 160 ms. Pieces have 768 KiB, the disks are empty and the links mostly idle. Cells count the history's stored pieces per host.

| Writes | Fast | Medium | Slow | Share of the fast hosts |
| --- | --- | --- | --- | --- |
| Uploads, 300 hosts | 17.8 | 0.3 | 0.1 | 99% |
| Repairs in `scenarios/returned/placement.json`, at `a346d4aa` | 15.2 | 0.5 | 0.0 | 98% |
| The same, with the longer wait | 10.7 | 6.5 | 0.2 | 77% |

The ranking was not the cause. A write asks its candidates for their load, waits for a quarter of the predicted transfer time, about 30 ms, and ranks only those that answered. Hosts 80 ms away never did.

## Costs

**Risk.** If hosts fail independently, concentration costs nothing. But near hosts tend to share a region, which the provider cap does not know. Suppose that 8% of all hosts vanish within one class, drawn in proportion to its size. Computed from the shares above, these many chunks per million fall below 20 pieces:

| Placement | From 28 pieces | From 30 pieces |
| --- | --- | --- |
| Uniform | 230 | 11 |
| Repairs before | 4,500 | 580 |
| Repairs with the longer wait | 820 | 64 |

**Capacity.** None is lost. Uploads filled 300 equal hosts, with pieces and rates divided by 24. The fast, medium and slow hosts were 73%, 18% and 1% full when the cluster was half full, 98%, 64% and 7% at four fifths, and 100%, 97% and 94% at the end. The last tenth fills only at the slow hosts' rate, which was far below the offered load: upload p99 was 198 s. Of about 2,500 uploads, 107 failed, probably once the cluster was full.

**Time to safety.** The fast hosts have 82% of the bandwidth. If they hold every piece, a repair backlog that downloads limit takes 23% longer (computed). Ignoring speed altogether is far worse: it [repaired at a fifth of the rate](hedging-and-host-selection.md#the-trade-offs-with-real-processes).

## Decision

The repair of a safe chunk now waits for answers as long as one transfer takes on an idle link. No client waits for it, and repairs rewrite most pieces within weeks. Its p99 went from 3.0 to 3.4 s. Uploads and repairs of chunks at risk keep the short wait, because a medium host takes about three times as long for a piece. New uploads therefore stayed concentrated until their first repairs; [that was corrected later](bugs/bug-uploads-use-few-hosts.md).

Medium hosts still get 0.6 of a fast host's pieces. Fast hosts reported up to 77 Mbit/s after short transfers, which puts the medium ones at the edge of the accepted slowdown. A shorter run on 300 hosts, with three writes per host, gave only 1.3 against 4.9 (before: 0.4 against 5.2).
