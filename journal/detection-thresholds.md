# Detecting outages of any size, on saturated links

This replaces the thresholds in [failure-detection.md](failure-detection.md). [fast-detection.md](fast-detection.md) has since changed the sweep and the required silence.

## Problems

- With 26 of 400 hosts answering, nothing was marked offline or repaired, and `status` said that no chunk was at risk. An observer that reached under a tenth of the hosts considered itself isolated.
- A host with 7 s latency stayed offline, because probes timed out after 5 s.
- Three failed hosts start no sweep, so each waited up to 2 s for its next probe. Retransmissions counted as overload, which raised the required silence to 5 s.

## Isolation

| Option | Assessment |
| --- | --- |
| A lower fraction | Moves the fault to a larger outage. |
| Mark even when no host answers | Not built. A failed uplink of the metadata site looks the same, nothing could be repaired, and every shard would apply two events over all of its chunks. |
| Silence counts while any one host answers both observers (chosen) | With no host answering, health is unknown. |

The second observer used to pick 16 random controls. With 26 survivors of 400, all 16 are dead a third of the time, so the first observer now names the hosts that answered it last. It also probes the survivors every 0.25 s when nothing else answers; otherwise one survivor among 5,000 would look like isolation between its probes.

"Unknown" is the default. A query needs a detector that has current evidence for every online host, and then shards that have applied the latest host event. Deriving it from alerts would have missed a paused detector, which raises none.

## Thresholds

Virtual time, `ProbeTrackerTest.detectsOnlyFailedHostsOnSaturatedLossyLinks`: round trips of 20 to 200 ms, up to 400 ms of queueing, and 0.5% loss each way. Each probe's delay is drawn independently, so the model has no head-of-line blocking, and it omits the commit. Cells are the median and maximum seconds until the last failed host is marked, over 60 outages (20 for 5,000 hosts).

| Option | 3 of 100 | 8 of 100 | 400 of 5,000 | Peak probes/s at 100; 5,000 |
| --- | --- | --- | --- | --- |
| Commit 0529017 | 4.8; 6.9 | 5.2; 6.4 | 6.2; 8.2 | 50; 2,943 |
| Interval from a probe budget; silence of 1.75 s plus the decaying peak latency; overload needs 5% of the hosts | 2.6; 3.7 | 2.7; 3.6 | 4.75; 5.0 (3 outages) | 326; 2,618 |
| The same, with the second highest of seven latencies (chosen) | 2.55; 3.1 | 2.7; 3.2 | 3.3; 4.35 | 302; 2,532 |

No option marked a running host offline. The three changes of the second row were not measured apart.

- With a decaying peak, one retransmission just before the outage doubled that host's required silence, and among 400 hosts there is always one.
- Limiting the peak to twice the median of three samples failed the existing overload test: it marked one running host of 333 offline.
- Overlapping probes that queue behind a pause are answered together, with latencies up to the pause's length. They count as one sample, or a 20 s pause would hide a failure just after it.
- The overload rule compared late hosts with the suspects that were still online, so the last hosts of an outage could wait 5 s. Hosts just marked offline now count too. That is a possible cause of the 5.5 s tails in the earlier entry; we did not reproduce those.

## Cost

A nearby host that stalls for more than 1.8 s is now marked offline until it answers; the limit was 2.6 s. Clusters below 1,000 hosts send up to 500 probes/s.

Faster probes would let hosts that change their boot ids cause a host event on every tick, each of which discards the scheduler's queue. Updates of online hosts are therefore committed together, at most twice a second.

## Real processes

One run with 100 hosts on loopback, on a shared machine: 3 and then 8 failed hosts were all marked about 2.0 s after a first unanswered probe. A host whose latency rose to 7 s was offline for 5.1 s, until its first late answer, and then stayed online as `slow`.
