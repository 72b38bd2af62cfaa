# The main job at full size, with the product-matrix code

## Questions

One machine cannot answer these, because it has neither 5,000 links nor real TCP with latency. Each was written down before its cluster started.

1. On 20 host machines: do 18 short reads per repair fill real links with round trips of 20 to 160 ms, and do all steps of the large run work, including a power loss?
2. On 500 machines: how long do the three outages take, and what limits them once 133 workers share 5,000 hosts?
3. On 70 host machines: why do a quarter of the repairs at 19 pieces still take whole pieces at full size, while the slow links have room?
4. On 500 machines again: what do the three outages take without the profiler, with batched control messages and the faster detection?
5. On 36 host machines: why does the first wave of a replayed outage take whole pieces and leave the slow links idle, which requests do its last repairs wait for, and do hosts now keep their rates through a failover?
6. On 36 host machines again: do [the changes to the first wave](first-wave.md) gain as much with real TCP as in simulation?
7. On 36 host machines: does a longer survey help the first wave, and do node certificates, chunk keys from the shard and the new lease rules slow the emergency?

The machines, links and halved bytes are those of [the baseline](full-size-baseline.md), which took 106.4 s. Smaller runs keep its ratios, so their limits are the same. No more than 500 machines were requested. Every figure is one run. All clusters together used 814 core-hours.

## All runs

| Scenario | Host machines | Build | Time to safety, s | `limit_s` | `plan_limit_s` | Checks |
| --- | --- | --- | --- | --- | --- | --- |
| Emergency | 20 | 168161c2 | 71.4 | 99.4 | 45.4 | Passed |
| A fifth of the hosts, with power loss | 20 | 168161c2 | 69.6 | 73.1 | 29.7 | Passed |
| Emergency | 20 | With [one link scheduler](shared-host-links.md) | Over 85 | 100.1 | 46.1 | Passed |
| A shorter emergency, to trace surveys | 10 | The same | Over 45 | | | Not checked |
| Emergency | 20 | With [no penalty for overtaken requests](overtaken-repairs.md) | 55.6 | 100.0 | 46.0 | Passed |
| `limits/emergency-500`, profiled | 357 | The same | 105.3 | 99.4 | 46.4 | **One upload failed** |
| `replay/outage-400`, profiled | 357 | The same | 13.0 | 12.3 | 7.4 | Passed |
| Emergency | 70 | With one priority from 15 up, and leases of 2 s | 54.9 | 100.1 | 46.5 | Passed |
| `limits/emergency-500` | 357 | e86d1059 | **93.0**; target 55 | 99.6 | 46.5 | Passed |
| `replay/outage-1000`, with power loss | 357 | e86d1059 | **50.1**; target 37.0 | 74.1 | 31.4 | Passed |
| `replay/outage-400` | 357 | e86d1059 | **13.8**; target 8 | 12.3 | 5.2 | Passed |

All three targets are missed. In the last four rows, four workers also logged their surveys. Both runs of `outage-400` lasted 50 s instead of 70, and `outage-1000` 110 s instead of 150. Its sample was cut from 240,000 endangered chunks to 190,000, so that the pieces of a host machine fit on the disk that can lose unsynced writes.

## Where the time went at e86d1059

No request failed, and no chunk was lost, in 22.9 million events.

| | `emergency-500` | `outage-1000` | `outage-400` |
| --- | --- | --- | --- |
| Chunks at risk | 302,308 | 192,637 | 29,041 |
| Known: 50%, 90%, last, s | 6.5, 6.7, 70.7 | 2.7, 3.7, 48.4 | 2.6, 3.0, 12.4 |
| Granted | 42.4, 79.6, 87.2 | 20.4, 36.3, 48.8 | 3.0, 6.5, 12.4 |
| Safe | 46.3, 82.7, 93.0 | 23.8, 39.5, 50.1 | 7.6, 8.8, 13.8 |
| From the grant to the first piece | 2.8, 5.3, 31.7 | 2.4, 3.9, 45.7 | 2.8, 4.6, 10.8 |
| A worker's last chunk | 88.3, 89.4, 93.0 | 49.4, 49.6, 50.1 | 12.9, 13.1, 13.8 |
| Hosts sent until safety, GB | 739 | 434 | 83 |
| Restores: median, slowest 1%, s | 0.5, 2.4 | 0.5, 2.5 | 0.4, 1.8 |
| Uploads | 1.4, 5.0 | 1.4, 3.2 | 1.3, 2.7 |
| Running hosts marked offline | 0 | 25 | 0 |
| Full health, s | Over 190 | Over 105 | 40.4 |

The last chunks to become known were those that churn put at risk. The next table holds medians until 90% were safe. Uplinks can exceed 100%, because surviving hosts share the link of offline ones.

| Uplink, CPU, disk busy, % | `emergency-500` | `outage-1000` | `outage-400` |
| --- | --- | --- | --- |
| Fast hosts | 80, 36, 9 | 109, 41, 8 | 94, 45, 5 |
| Medium hosts | 78, 47, 2 | 95, 56, 3 | 59, 61, 2 |
| Slow hosts | 66, 38, 1 | 87, 46, 1 | 43, 52, 1 |
| Workers, CPU | 40 | 49 | 54 |
| Metadata nodes, CPU and disk | 34, 13 | 42, 12 | 40, 8 |

### `emergency-500`: the links waited for grants

From 33 to 51 s it ran as on 70 machines: 5,700 chunks/s at health 18 on full links. The rest of the time went to three periods.

- **0 to 18 s.** The hypervisor withheld 1.9 of the 4 cores of the metadata leader's machine, on average over the run, and 0.6 to 0.8 of the other metadata machines'. Three quarters of the outage were detected after 6 s. The scheduler then could not renew its lease, and two shards lagged, so 4,900 chunks were granted from 6 to 12 s. Leadership [now leaves a slow node](slow-metadata-node.md).
- **54 to 78 s, after the leaders were killed.** Grants fell to 1,000 to 1,600 per second from 63 to 75 s. From 66 s they went to only 22 to 25 of 126 workers, while the median worker was idle. [Expired leases had idled them](dispatch-at-full-size.md). On 20 and 70 machines the emergency had nearly ended by then.
- **After each such gap.** Hosts reported as little as a quarter of their rates: the median fast link 93 Mbit/s instead of 350. Plans then took whole pieces, so a chunk cost 7.2 pieces instead of 5.6. A simulation reproduced that with [jitter on a lightly used link](bugs/bug-jitter-collapses-link-rate.md), which was fixed after these runs.

### `outage-1000`: a failover, and chunks left at exactly 20

About 20 s after the outage, the machines of 7 workers and 28 hosts lost power during writes. Those of the metadata leader and the leading scheduler were cut off, and lost power too. The links were under half used for a tenth of the run, and otherwise full until repair had caught up, at about 44 s. One more departure then put chunks that had stopped at 20 at risk again, and they ended at 50.1 s. The 25 running hosts that were marked offline coincide with the power loss of 28; we did not check that they are the same. The [simulation](whole-outage.md) predicts 41 s after detection for the larger sample, which is 32 s for this one; without the failover and the last departure, this run needed about 37.

### `outage-400`: detection and the tail

Ninety percent were safe after 8.8 s, of which detection took 3. The last tenth took 5 s more on idle links. Its latest chunks had been granted at 3 s, and waited about 10 s for a first piece or for their lease to expire. They were on [six slow workers](dispatch-at-full-size.md). The slow uplinks were only 43% busy.

## A tenth of the size, after the fixes

The remaining budget of 186 core-hours did not allow 500 machines. Three clusters with 36 host machines and 13 workers used 63. [The replayed outage](first-wave.md) took 7.5 to 8.2 s on them. The emergency ran twice, with both leaders and a worker killed after 25 s instead of 50. Both runs passed their checks, without a failed request.

| | e56670d3 | Near 445e3eb0, without AVX-512 |
| --- | --- | --- |
| Chunks at risk | 30,550 | 30,493 |
| Time to safety; `plan_limit_s` | 54.4; 48.0 | 55.3; 48.2 |
| Known: 50%, 90%, last, s | 2.2, 2.2, 2.2 | 2.1, 2.1, 2.1 |
| Granted | 33.4, 48.6, 52.2 | 32.3, 48.6, 52.7 |
| Safe | 36.7, 51.4, 54.4 | 36.1, 51.8, 55.3 |
| Fast, medium and slow uplinks busy, % | 105, 102, 101 | 104, 103, 101 |
| Workers' and metadata machines' CPU, % | 46, 28 | 56, 36 |
| Longest gap between commits at the failover, s | 0.06 | 0.05 |

The uplinks are the limit, and the last chunks were last only in the queue. The hosts kept their rates through the failover. The second build has node certificates, chunk keys from the shard and usage meters; its workers used 33% more CPU time, on other processors, and we did not separate the two causes.

Injecting the outage into 357 host processes took 0.8 s of the 2.6 to 3.0 s that the full-size replay reports for detection. A single host that left later was detected after 3.8 s.

## The profiler stalled the first cluster

Flight Recorder samples threads with `SIGUSR2`, and JRaft answers that signal by writing its state to files. Each metadata node logged over 50,000 warnings, no chunk was granted from 15 to 30 s, and an upload found no leader for 20 s. The launcher now gives the JVM another signal.

The second profile was sound. The metadata machines were 76% busy at under 6,000 repairs/s, which led to [batched control messages](control-messages.md). Detection took 4.6 s, which led to [the exemption of responsive hosts](fast-detection.md).

## The trace on 70 machines

After the first seconds, at most 1% of the hosts were penalized, the median reported rates were within 8% of the true ones, and 80% of the short reads took 0.9 to 1.3 times their prediction. A repair at 19 pieces took whole pieces in 16% of the cases, against 15% on 20 machines. So many workers are not the cause, and the question stays with the two effects above. Routine repairs did not wait for the answers of distant hosts, which left their links idle; [they now do](contributions.md).

## Two questions of the baseline

- **The 22.7 million `client` reads** are the loader's writes, counted on all five replicas. On 20 machines, 1.15 million had been counted when loading ended: 11 per chunk and replica. The other 0.24 million were a restarted node's replay of its log, and the clients.
- **Slow `status`.** It asks every node and shard, so it takes as long as the slowest. It typically took 0.1 to 0.7 s, and 2 to 6 s around a node's return and some host events. Which of its calls waited then is not known.
