# Slow, new and capped links

A new link now measures its rate from [its first burst](link-start.md).

[Link scheduling](link-scheduling.md) met its targets on the reference links, and [missed them on others](wide-area-runs.md#other-links). Real runs here are single runs on one 8-core AMD EPYC VM. Simulated figures are means over seeds of `bench links`, with a driver that gives every variant the same failed hosts and reads, unless noted.

## Running hosts marked offline

**Wrong guess: that small pieces, which bypass the link scheduler, delayed the probes.** A link's buffer holds 200 ms and one packet per connection, far below the required silence. In `restart-faults`, all false marks came after the metadata nodes restarted, on the lowest host ids. New shard leaders list every host, on the connection that also carried the probes. Audited frames of 64 KiB used it too.

| Scenario | One connection | Probes on their own |
| --- | --- | --- |
| `restart-faults`, first 130 to 140 s | 10 | 0 |
| `stale-health`, first 50 s | 7 | 0 |
| `slow-hosts-4002` | 11 | 0 |

No threshold changed. Detection took 2.3 and 2.4 s in `restart-faults`. It took 6.3 and 5.5 s in `stale-health`, where 2,000 hosts are probed every 2 s and one packet takes 0.6 s. A full run of it later had no false mark either, and took 5.1 s. Small pieces still have no priority.

A host that returned after 25 s and failed again 0.9 s later stayed online for its whole second outage. A unit test reproduces that when the answers to its held probes arrive over 20 ms apart: each became a latency sample. Merging all answers that are closer than their probes failed the test of lossy links, so only answers over 1.5 s late are merged.

## A new link reported 600 Gbit/s

In `one-machine.json` on kernel links, with the outage at 10 s, restores took up to 23 s. **Wrong guess: that the gateway had limited its own link.** A trace showed predictions of 20 to 200 s for pieces that took 0.3 s, so the gateway chose the slowest hosts and never hedged.

TCP keeps a new link's queue constant. When the capacity then fell from its initial maximum to the measured rate and the delay stayed, the rule for external delay restored the maximum, now as a measurement. Hosts of unknown rate count as the fastest known one, so most reports were wrong by a factor of hundreds, and that factor became their penalty. The simulation showed it only on the slowest links, because a round trip bounds the error.

A new measurement now discards the capacity to restore, and one sample can at most triple a host's error.

| Build | Time to safety; limit, s | Restore p50; p99, s |
| --- | --- | --- |
| c05eb79f | 40.7; 32.1 | 3.4; 22.7 |
| The other changes of this entry | 43.9; 31.5 and 36.2; 29.8 | 3.0; 17.6 and 1.6; 10.4 |
| With this correction | 35.6; 30.9 | 1.4; 2.8 |

## Links ten times slower

A flow without a delivery for 160 ms leaves the window, and the next one took another 256 KiB. New simulated links of 0.32 Mbit/s queued 17 s. The window now starts at 32 KiB and halves at each stall. The first budget assumes 1 MB/s per host, and not infinite speed.

**Wrong guess: that the 105 repairs of the first wave caused the miss.**

| Simulated attempt, 8 seeds with different failed hosts | Time to safety ÷ limit | Unused bytes, % |
| --- | --- | --- |
| Assumed rate only | 1.22 | 0.9 |
| Halving window, and the other direction's rate for an unknown one | 1.20 | 0.9 |
| All three | 1.19 | 0.5 |
| And at least 6; 12; 24 downloads per host | 1.19; 1.19; 1.23 | 0.5; 0.7; 1.0 |

The other direction's rate and the minimum depth were not kept. On kernel links, with 28 repairs in the first wave, `tc` showed every surviving link at its full rate from 10 s after the outage until the end. Of 3.04 GB on the wire, repairs downloaded 1.93 GB and clients about 0.45 GB; 0.07 GB were unused. By calculation, audits take 6% of such links, and TCP headers, acknowledgements, credit and receipts 14% with 4 KiB slices. The limit omits both, so **1.15 is probably out of reach at MTU 1,500**. With all changes it took 357 s for a limit of 272. Detection took 3.9 s, and no running host was marked offline; an earlier run had one, when the first wave overflowed the buffers.

## Links ten times faster

The limit of 5.2 s needs 6.4 Gbit/s of downloads. Two builds took 7.6 and 8.4 s, and **7.3 s with links a thousand times faster**. Downloads and uploads together stayed at 5 to 7.5 Gbit/s, so the 8 cores are the bottleneck.

## Capped workers

**Cause:** a delay sample covers the whole path. A saturated worker keeps 40 ms in its queue and a host 16 ms, so hosts took the worker's queue for their own. Their simulated capacity fell to 0.45 to 0.65 of the real one, which slowed urgent pieces and clients too.

| Simulated attempt, 8 to 12 seeds with different failed hosts | Second outage, s | Read p50, s |
| --- | --- | --- |
| None | 5.42 | 0.52 |
| The worker tolerates 7 ms in place of 24 | 5.29 | 0.50 |
| It subtracts its queue from the hosts' samples | 5.27 | 0.35 |
| Credit for one latency in place of two | 5.05 | 0.46 |
| That, with a window per flow, smaller grants and a longer stall timeout | 5.12 | 0.45 |
| One latency, and at most 40 ms subtracted | 5.00 | 0.42 |
| **One latency, and all of it subtracted** | 4.83 | 0.34 |

The simulation detects in 3 s, and real runs in 2.2 s. Subtracting raised the read p95 of a deep outage from 0.75 to 0.98 s, because the ten flows of one read can share a delay by chance. A client now subtracts only while it uses 60% of its capacity.

On emulated links with three workers of 150 Mbit/s, the worst chunk was safe 2.5 and 2.9 s after its detection before these changes, and 1.5 to 2.7 s in six outages after them. `wasted_bytes` was 6% in a run that ended during the backlog, and 3.6% in one twice as long, where 0.2% of the bytes were unused. So the reference runs probably counted mostly interrupted repairs.

## Mixed sizes

`mixed-sizes.json` has files from 2 KiB to 12 chunks. The budget divided the finished bytes by the mean size of the last ten repairs, and averaged over their mean duration. A few small repairs lowered both: workers took 265 chunks in 2 s, and then none for 4 s, in which no worse chunk could have started. The budget now sums service times, which needs no size.

| Budget | Most repairs at once; p99, s | Time to safety; limit, s |
| --- | --- | --- |
| Bytes ÷ mean size | 295; 14.6 | 30.0; 25.3 |
| Service times | 155; 10.2 | 29.4; 25.3 |
| The same, weighted by size | 147; 9.8 | 30.5; 26.9 |

The second run weighted the mean duration by duration, which also lengthens it for equal sizes. Its `mass-outage` repaired only 62,697 chunks. Weighted by size, it repaired 221,152, against 221,268 with the former budget. Those two builds also use less CPU per repair, so the cause is not proven. `critical-backlog` took 30.7 s.

## The kernel-shaped outage

With 600 chunks on 8 cores, seeds 1 to 3 took **1.11, 1.20 and 1.21** times their limits, for a target of 1.15. Restore p95 was 0.98, 0.99 and 1.01 s. Before these changes, seed 1 took 1.13 and 1.19 s. The two misses were not profiled.

## All changes, simulated

| Case | Seeds | Limit, s | c05eb79f: safety; read p95, s | After |
| --- | --- | --- | --- | --- |
| Deep outage | 4 | 41.6 | 44.2; 0.76 | 43.8; 0.81 |
| 18 reads/s | 3 | 68.6 | 72.3; 0.93 | 71.8; 0.92 |
| Second outage | 6 | 3.1 | 3.80; 0.38 | 3.95; 0.33 |
| The same, capped workers | 8 | 3.3 | 5.26; 0.75 | 4.86; 0.51 |
| Deep outage, capped workers | 2 | 24.8 | 41.6; 1.41 | 37.4; 1.30 |
| `one-machine`'s links ÷ 10 | 4 | 276 | 323; 32.3 | 315; 16.9 |
| Its links × 10 | 4 | 5.4 | 7.8; 0.64 | 6.7; 0.58 |

When the workers' links are the bottleneck of a long backlog, repair still takes 1.5 times the limit.

## 5,000 hosts

Simulated at a346d4aa, 200 workers made 14,054 chunks safe in 14.0 s for a limit of 9.9, and 280 workers 21,172 chunks in 18.0 s for 13.4. Meeting each host rarely costs nothing: the fast hosts' links were 99 to 100% busy from the third second of repair. The excess is a fixed 4 s, in which the last repairs upload and wait for slow hosts.
