# Host failure detection

Its thresholds are superseded by [fast-detection.md](fast-detection.md).

## Problem

Detection is most of the time to safety in `mass-outage.json`: 3.3 to 3.4 s at the baseline. A false positive costs repair traffic, and a paused or isolated observer could mark thousands of hosts offline at once.

## Options in virtual time

All options probe 5,000 hosts every 2 s. They ran in virtual time: the last two as the production `ProbeTracker`, the fixed timeouts as models. False positives are counted over 10 minutes in which 500 hosts misbehave:

- Slow: log-normal latency, median 400 ms, σ = 1.
- Stalling: a pause of 2.4 s every minute.
- Flapping: every request is dropped for 1 s in each 14.3 s.

| Option | Last of 400 hosts detected | Slow | Stalling | Flapping |
| --- | --- | --- | --- | --- |
| Fixed 2 s timeout | 4.0 s | 7,653 | 1,200 | 10,490 |
| Fixed 5 s timeout | 7.0 s | 868 | 0 | 10,490 |
| Early suspicion, confirmed by a second node | 4.5 s | 108 | 0 | 4,198 |
| The same, and five suspects trigger a probe of all hosts | 3.2 s | 178 | 0 | 7,532 |

Confirmation is both faster and more accurate than a long timeout, because the first probe stays open while the second runs, and either answer clears the host. The sweep gains 1.3 s. It costs more false positives when many hosts misbehave all the time, because it then doubles the number of probes.

## Flapping and overloaded hosts

A confirmation sent 0.5 s after a dropped probe often falls into the same gap. We guessed that the model exaggerated this, because TCP retransmits. On real processes it cost a third more repair traffic. Separately, a saturated host process on 2 cores had about 200 hosts marked offline. Two changes followed:

- The first observer repeats its probe every 0.5 s during the confirmation. A gap shorter than about 2 s can no longer hide all of them.
- Late answers count as evidence of overload. If the hosts that recently answered after 1.5 s or more number at least a quarter of the suspects, a suspect needs 5 s of silence. A mass outage outnumbers them, so it is not delayed. The first version required as many late answers as suspects. It still marked 2 of 333 overloaded hosts offline in virtual time; the factor of four marks none.

The two changes were not measured apart on real processes.

## Options on real processes

`scenarios/unreliable-hosts.json`, seeds 1 to 3, alternating, on one 8-core AMD EPYC VM. Forty of 500 hosts vanish under 30,000 chunks. Fifteen others answer 2.4 s late, 15 have 5 kbit/s, 15 flap every second, and a process with 50 hosts pauses for 2.2 s. The "reliable" rows have only the outage. Commit `8b1c129` has the fixed timeouts. Every run passed the history checker.

Pieces moved are committed pieces plus 10 downloads per repair, divided by the 67,200 pieces expected on the vanished hosts. A false positive is any other offline transition, including one of a flapping host.

| Hosts | Option | Time to safety, s | Drain, s | Pieces moved per piece lost | Read p99, ms | False positives |
| --- | --- | --- | --- | --- | --- | --- |
| Reliable | Fixed 2 s timeout | 4.4, 4.8, 4.8 | 13.3, 14.0, 14.4 | 3.1, 3.1, 3.1 | 257, 215, 246 | 0, 0, 0 |
| Reliable | Fixed 6 s timeout | 9.3, 8.5, 8.5 | 17.7, 16.4, 16.4 | 3.1, 3.2, 3.2 | 199, 196, 187 | 0, 0, 0 |
| Reliable | Confirmation and sweep (`2571f7b`) | 4.6, 4.6, 4.4 | 14.3, 14.4, 13.3 | 3.2, 3.2, 3.2 | 191, 191, 302 | 0, 0, 0 |
| Reliable | With both changes (chosen) | 4.4, 4.5, 4.4 | 13.3, 13.9, 12.7 | 3.1, 3.2, 3.2 | 211, 190, 275 | 0, 0, 0 |
| Unreliable | Fixed 2 s timeout | 4.4, 4.4, 4.2 | 15.2, 14.7, 14.7 | 4.8, 5.0, 4.8 | 322, 364, 309 | 287, 310, 302 |
| Unreliable | Fixed 6 s timeout | 8.5, 9.0, 8.4 | 18.4, 18.4, 16.9 | 3.3, 3.2, 3.1 | 348, 305, 294 | 7, 4, 0 |
| Unreliable | Confirmation and sweep (`2571f7b`) | 4.4, 4.8, 4.7 | 13.0, 14.6, 16.6 | 4.3, 4.3, 4.2 | 413, 419, 358 | 61, 67, 62 |
| Unreliable | With both changes (chosen) | 4.8, 5.3, 4.5 | 14.4, 14.5, 14.4 | 3.2, 3.2, 3.2 | 332, 312, 304 | 5, 5, 0 |

The chosen option has the traffic of the long timeout. Its time to safety is that of the short one with reliable hosts, and 0.3 to 0.9 s longer with unreliable ones. In two of those runs the last host took 5.5 s to detect. We guessed that the last few suspects of an outage no longer outnumber the late answers, and compared a decaying peak of the suspect count instead. Seed 1 then took 5.7 s, so that was dropped.

## An earlier sweep

Of the 3.5 s, 2.6 s is the silence that protects slow hosts, and 0.7 s passed before the sweep sent most hosts their first unanswered probe. The sweep now also starts when 0.3% of the hosts have a probe that is 0.15 s late. Detection of 400 hosts fell from 3.5 to 3.7 s in five runs to 3.1 to 3.3 s in three, and the required silence is unchanged. Two runs of `unreliable-hosts.json` had 5 and 6 false positives, against 0 to 5 in the table above.

A pause of one host process can now start a sweep, and sweeps were at least 2 s apart. So an early sweep does not count against the sweep that suspects start.

One run with a profiler in every process marked the last 14 of 400 hosts only after 5.5 s. Either the rule for late answers or a failed confirmation would explain that; the logs do not tell which.

## An isolated leader

Only the cluster group's leader probed. Cut off from the hosts but not from its peers, it stayed leader, and one outage went undetected for 37 s.

| Option | Assessment |
| --- | --- |
| Transfer Raft leadership | Not built. Leader balancing would move it back, and it would rotate without end when the hosts really are gone. |
| Every node probes all the time | Not built. Probe traffic grows with the node count, and observers overwrite each other's boot ids. |
| The isolated leader delegates to one peer, for 3 s at a time (chosen) | No cost until it is needed. A delegate that is isolated too refuses, and the next peer is tried. |

`contended-keys.json`, which had shown the 37 s, detected that outage in 3.6 s at commit b013186.

`RepairIT` cuts each metadata node off from the hosts in turn, and requires that exactly the failed hosts are marked offline. It once saw returned hosts go offline again. Leader and delegate overlap for up to 3 s after a partition, and a delegate reused its old confirmation when the leader marked a host online. A unit test reproduced that; a confirmation now counts once.

## Details that came from thinking through failures

- A refused connection is confirmed within milliseconds, before the other hosts have been probed. A node whose own network fails would then mark the first hosts offline before it noticed its isolation. A confirmed host therefore waits 1.5 s, which is enough for a sweep.
- When isolation ends, most hosts still have an unanswered probe. That silence is discarded, as it is after a pause.
- The confirmer also probes 16 hosts that are not suspect, and refuses to answer if nothing responds.
- Two nodes are asked at once, and the first answer counts. Asking one at a time would add 3 s whenever a metadata node is down.
- The latency that operators see was the decaying peak that sets the suspicion time. It listed 2,000 of 5,000 hosts as slow in one saturated run, when 30 were. It is now the median of three probes.
