# The repair threshold when hosts return

Superseded by [pieces on hosts that return](returned-pieces.md), which changed the default to 27.

## Problem

A high threshold keeps chunks further from loss, but repairs more often, and rebuilds pieces whose hosts are about to return.

## Method

30,000 chunks of 1 KiB pieces on 500 hosts with 20 ms latency and 0.3 Mbit/s, at the steady-state health of each threshold, with 10 reads/s. Forty hosts went offline, and 30 of them returned after 15 s. Each cell has two seeds, on two 8-core AMD EPYC VMs. Every run passed the history checker.

Traffic is committed pieces plus 10 downloads per repair. It is divided by the expected number of pieces on the 10 hosts that never returned.

| Threshold | Time to safety, s | Drain, s | Repairs | Pieces moved per piece lost | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 22 | 4.7, 4.4 | 9.3, 9.3 | 7,479, 7,437 | 8.9, 8.8 | 282, 321 |
| 24 | 4.2, 4.2 | 11.2, 13.3 | 10,891, 10,800 | 11.2, 11.1 | 324, 331 |
| 25 | 4.4, 4.4 | 14.3, 12.7 | 13,227, 13,392 | 12.6, 12.7 | 527, 287 |
| 26 | 4.0, 3.9 | 15.5, 14.5 | 16,569, 16,542 | 14.5, 14.5 | 395, 358 |
| 28 | 3.8, 3.9 | 16.7, 16.4 | 16,971, 17,945 | 13.2, 13.9 | 529, 358 |

At 28 the returning hosts cancelled most of the backlog before it was reached, so its traffic was limited by bandwidth, not by demand.

## Decision

The default stayed 25, until [returned pieces](returned-pieces.md) were counted. A threshold of 22 saves 30% of the traffic here at almost the same time to safety, but only because detection dominates at this size. At 22 a chunk can rest at 23 pieces, where losing 8% of the hosts takes about one chunk in ten below 20; at 26 pieces it is about one in 300. With 300 million chunks that difference would set the time to safety. That was computed, not run.
