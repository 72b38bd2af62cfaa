# Detection in 2 s

This replaces the sweep of [failure-detection.md](failure-detection.md), and the required silence of [detection-thresholds.md](detection-thresholds.md).

## Problem

Detection took 2.6 to 2.8 s among 5,000 hosts, of a time to safety that should be 8 s. No slow or busy host may be marked offline for the gain.

## Steps

Seconds from the start of the outage, on 8 cores of an AMD EPYC VM that other work kept busy. Injecting the fault took up to 0.08 s of each figure. Each row is one run, and a cell lists its outages. The overloaded run had a load average above 150 on 32 cores, and no run of c54e3a56 beside it.

| Outage | Version | Last host marked | Applied by all shards | Reported | Next grant |
| --- | --- | --- | --- | --- | --- |
| 400 of 5,000, `variants/detection-5000.json` | c54e3a56 | 2.53, 2.54, 2.50 | 2.71, 2.76, 2.64 | 2.72, 2.80, 2.63 | 2.81, 2.83, 2.65 |
| | New | 2.25, 1.99, 2.07 | 2.52, 2.21, 2.27 | 2.45, 2.16, 2.19 | 2.46, 2.16, 2.19 |
| | New, machine overloaded | 4.05, 2.75, 2.63 | 4.30, 2.99, 2.91 | 4.32, 2.92, 2.79 | 4.38, 2.98, 2.84 |
| The same, four alternating runs at a load average near 100 | c54e3a56 | 2.67, 2.76, 2.56 | 2.97, 3.03, 2.74 | 2.85, 2.87, 2.70 | 3.02, 2.87, 2.70 |
| | New | 4.11, 2.35, 2.49 | 4.32, 2.58, 2.66 | 4.34, 2.49, 2.63 | 4.34, 2.53, 2.66 |
| | c54e3a56 | 2.81, 2.85, 2.66 | 3.14, 3.15, 2.80 | 3.14, 3.07, 2.81 | 3.21, 3.11, 2.97 |
| | New | 2.13, 2.28, 2.14 | 2.42, 2.48, 2.29 | 2.32, 2.45, 2.27 | 2.59, 2.47, 2.28 |
| 2 of 100, `outage-400` | c54e3a56 | 2.07 | 2.18 | 2.19 | 3.41 |
| | New | 1.96 | 2.06 | 2.07 | 3.00 |

"Reported" is the first shard's report, which can precede the last shard's update.

The commit, the shards' health update and their report take 0.1 to 0.3 s together. The rest is silence, and the wait for a host's first unanswered probe. In `outage-400` the first grant then waited another second for a worker with a free slot, which is not a matter of detection.

In the new run with 4.11 s, a node other than the leader marked 371 running hosts offline for 0.2 s, so the leader must have delegated detection during a stall. A new observer has no connections or latencies, and the shorter confirmation probably made that worse. A host that has never answered an observer now gets 3.5 s; only a unit test checked that fix. No other run marked a running host, including one of `unreliable-hosts.json`, whose last host took 5.1 s.

Under overload, the first outage after loading took over 4 s in two of three new runs, and in no old one. This is open. We suspect that sweeps during a stall give each host two high latencies, which its peak then reflects for 14 s.

The target of 2 s among 5,000 hosts is met in virtual time, and missed by 0.2 to 0.5 s on real processes. There, delays are common enough that a sweep needed 20 to 35 delayed probes instead of 5.

## Changes

- **The sweep follows delayed probes, not suspects.** It needed 25 suspects, each 250 ms late. Now a probe counts once it is 40 ms late, and the count must exceed its moving mean by 4 plus five standard deviations.
- **Latency overlaps the silence.** The required silence was the latency plus 1.75 s. It is now the latency plus 1.5 s, and at least 1.75 s. A nearby host may stall as long as before; one with 250 ms or more has 0.25 s less.
- **A host that has stalled gets longer:** 1.5 times its longest stall. This more than offsets the previous change for hosts that stall repeatedly.
- The second observer waits 1.2 s instead of 1.5, so that its answer arrives before the silence ends. A tick takes 25 ms instead of 50.

Virtual time, without the commit. Cells are the median and maximum seconds until the last host is marked, over 60 outages among 100 hosts and 12 among 5,000. Reference links have 20, 80 and 160 ms; saturated ones are those of `ProbeTrackerTest`, with up to 400 ms of queueing and 1% loss.

| Hosts | Reference, before | After | Saturated, before | After |
| --- | --- | --- | --- | --- |
| 2 of 100 | 2.0; 2.05 | 1.9; 2.0 | 2.5; 3.4 | 2.2; 2.8 |
| 400 of 5,000 | 2.35; 2.4 | 1.9; 1.9 | 3.45; 4.05 | 2.8; 3.8 |
| 50 of 5,000 | 3.3; 3.45 | 2.05; 2.2 | 3.7; 4.1 | 3.45; 3.7 |
| 2 of 5,000 | 3.45; 3.75 | 2.9; 3.7 | 3.5; 4.3 | 3.55; 3.9 |

No running host was marked. The last row causes no sweep, so it mostly shows where the outage fell in the probe interval. Both versions sent 2,500 to 2,530 probes per second among 5,000 hosts, and 300 to 400 among 100. The changes were not measured apart.

Four nearby hosts that stall every 30 s on average, for log-normal times with σ = 0.6, over two hours:

| Median stall | Stalls | Marked offline before | After |
| --- | --- | --- | --- |
| 0.3 s | 970 | 1 | 1 |
| 0.6 s | 964 | 29 | 9 |
| 1.2 s | 943 | 224 | 12 |

## What failed

- **An earlier sweep was slower:** up to 3.7 s. It skipped hosts with an outstanding probe. A distant host's last answer can still be in flight 0.1 s after its outage, and that host then waited for its regular probe. A sweep now also covers such hosts once they answer.
- **A mean that ignored sweeps locked in.** When links became congested, every eligible tick started a sweep, so the mean hardly rose: two sweeps per second for over 10 s.
- **Setting the mean to the count of each sweep** fixed that, and passed every model. On real processes, one stall of the machine then hid the next outage, which took 4.1 s. The mean now rises only to the threshold that was exceeded, and the old count of suspects also starts a sweep.
- **Counting every late answer as a stall** made the last of 400 hosts take over 5 s, because some host had always returned from a short absence or lost a packet twice. A stall now needs answers to two old probes.

## Not chosen

| Option | Assessment |
| --- | --- |
| A silence of 1.5 s for every host | In the model, 0.1 s faster for 2 of 100. But it marks nearby hosts that stall for 1.5 to 1.75 s, which stayed online before. |
| Probing 5,000 hosts every 0.25 s | Not built. It would bring single failures to 2 s too, with eight times the probes. |
| Reading TCP acknowledgements, which a busy host's kernel still sends | Not built. It could not shorten the wait for a host whose process hangs, and an emulated outage could not test it. |

## An overload held back every host

Among 4,998 hosts on 500 machines, with links that routine repair saturated, over three quarters of 400 failed hosts reached the first shard in one instant: after 4.18 s in one run and 3.25 s in another. Latency would have spread them. The leader's profile of the first run showed the overload rule being consulted from before the outage until then, so more than 5% of the hosts had answered late, and every silent host waited. The other shards took 0.3 and 0.9 s longer.

Now a *responsive* host is exempt: one with no latency above 0.5 s in its last seven, and no late answer for a minute. The exemption is off while more than 0.1% of the hosts turned from responsive to late in the last 2 s.

Virtual time. A third of 5,000 hosts have log-normal latencies (σ = 0.6) from 6 s before an outage of 400. Cells are the seconds until half of those are marked, and the running hosts that were marked in all six runs.

| Median latency of the slow hosts | Before | Responsive means a steady latency | Chosen |
| --- | --- | --- | --- |
| 0.7 s, until 1 s before the outage | 4.1; 0 | 2.5; 0 | 2.5; 0 |
| 0.7 s | 5.6; 0 | 3.3; 0 | 2.4; 0 |
| 1.2 s | 5.6; 0 | 2.3; 1 | 2.4; 0 |
| 2 s | 5.6; 2 | 2.4; 1 | 2.4; 3 |

Among 100 hosts with 1.2 s, 40 runs marked one running host, against none before; we did not find its cause.

- **Ending the overload after 2 s with few late answers** gained 0.5 to 0.9 s once it was over, nothing while it lasted, and marked a running host.
- **A limit of 0.5% instead of 0.1%** marked one in three runs.

Failed hosts that had been slow still wait up to 5 s, and so do all hosts if lateness strikes them at random. The change has not run at full size.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/failover.md) explains the model.

The cluster group's leader probes each host every 0.25 to 2 s, depending on their number. That is at most 500 probes per second up to 1,000 hosts, and 2,500 at 5,000. When unusually many probes are delayed, it *sweeps*: it probes every host at once, at most twice a second.

A host is marked offline when two other metadata nodes, or the only one that answers, cannot reach it either, and its silence has lasted for the longest of these times:

| Silence | Protects |
| --- | --- |
| 1.75 s | Every host |
| 3.5 s until it has answered this node once | Every host, while a new leader connects |
| Its recent latency plus 1.5 s, or twice that latency | A distant host, or one on a saturated link |
| 1.5 times its longest stall, up to 5 s. Stalls are forgotten after 10 minutes without a late answer. | A busy host |
| 5 s while over 5% of the hosts answer late, unless silent hosts outnumber them four to one | Hosts that are overloaded together. One that answered promptly until then is exempt, unless such hosts keep becoming late. |
