# Hosts that share a link

## Problem

Every host had its own link scheduler. In [the full-size runs](full-size-runs.md), 14 hosts share a machine, as do those of `server host --count`. Their controllers then react to one queue, and none knows the others. In simulation, equal hosts with a fair share of 10 Mbit/s measured 4 to 26 (the 10th and 90th percentiles), and kept those shares. A repair from sub-blocks needs nearly all of its sources, so one host that seems slow makes it take whole pieces from those that seem fast. Those bytes come from the same link. Client requests also could not overtake the repairs of a neighbouring host.

## Decision

The hosts of one process share one scheduler, and report its rate and backlog. A host with an emulated link, and any host of a local cluster, keeps its own, because it stands for a machine.

The link simulation was changed for these runs: 140 hosts at half the reference rates, 6,000 chunks at 20 pieces, and 11 hosts vanish. Seed 1, detection in one batch.

| Links | Time to safety, s | Pieces per chunk | Whole plans | Read p99, s |
| --- | --- | --- | --- | --- |
| One per host | 32.6 | 5.0 | 23% | 0.6 |
| One per 14 hosts, with 14 schedulers | 41.9 | 7.2 | 51% | 2.9 |
| **One per 14 hosts, with one scheduler** | 30.0 | 5.1 | 19% | 0.3 |

With 560 hosts the three took 10.7, 13.9 and 10.4 s.

Separate processes on one link still behave as in the second row. A host cannot tell that an idle link of its own is another's busy one, so the manual asks for one process per link.

## Wrong guess: that this was the whole cause

The first run on 20 host machines took 71.4 s, and 62% of its repairs took whole pieces. The simulation's second row matched that, so the shared scheduler went to the machines at once. That run did not reach safety in 85 s. A trace of the surveys then showed correct rates, but a penalty on 20 to 60% of the hosts, because of [overtaken repairs](overtaken-repairs.md). One shared queue makes the overtaking complete. After that fix, no run on real machines had separate schedulers, so only the simulation shows the gain of this change by itself.
