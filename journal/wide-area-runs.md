# Wide-area runs

These runs use Reed–Solomon; [the runs with the product-matrix code](full-size-runs.md) supersede them.

[Figures of replaced designs](earlier-figures.md#wide-area-links) has the cluster and the final figures. These are all other runs, and the causes of the missed targets. Each figure is one run on shared AMD EPYC VMs. The runs were shortened to end soon after safety.

## `deep-outage`

| Build | Seed | Time to safety; limit, s | Restore p99, s |
| --- | --- | --- | --- |
| 3ece2db6, queue target 40 ms | 11 | Over 70 | 6.7 |
| Capacity in rounds | 11 | 46.7; 42.4 | 2.05 |
| Late staging, under CUBIC | 12 | 51.6; 44.9 | 1.66 |
| The same under BBR; a worker killed 15 s after the outage | 12 | 51.8; 45.1 | 1.82 |
| The same; the leading scheduler killed | 13 | 53.1; 40.6 | 2.27 |
| 08e1309b, a seed not used before | 14 | 47.5; 43.9 | 1.52 |

Seed 12 misses 48 s because its clients read more, which raises its limit to 45 s. One run had no report, because the VM of a metadata node was lost and its log with it.

## `restore-peak`

**Wrong guess: that the client's rate limit slowed the restores.** With the runner on another VM than the gateway, about 1.2 Gbit/s had to cross one tunnel.

| Seed | Variant | Time to safety, s | Restore p99 before the outage; during repair, s | Failed requests |
| --- | --- | --- | --- | --- |
| 11 | | 69.2 | 8.8; 5.8 | 0 |
| 12 | | Stopped, with 7 requests still open after two minutes | | |
| 12 | | 73.0 | 10.1; 16.2 | 0 |
| 12 | No limit on clients' links | 73.5 | 15.6; 15.5 | 0 |
| 13 | | 55.1 | 155; 300 | 26, which violated `durable_upload` |

Reads were as slow before the outage as during it. In the stopped run, the gateway had retransmitted up to a third of its bytes to the runner, and TCP had aborted connections. The reported runs therefore have the runner on the gateway's VM. With the same build, seed 13 then had no failure and a p99 of 2.1 s. They say nothing about a client behind such a link.

## `second-outage` with capped workers

The target is 5 s.

| Attempt | Seed | Chunks at risk | Time to safety, s |
| --- | --- | --- | --- |
| Capacity in rounds | 11 | 9 | 5.49 |
| Late staging; other repairs get a quarter of the budget | 12 | 14 | 5.26 |
| Queued reads move; the stall timeout includes the queue | 11; 12; 13 | 14; 14; 10 | 5.03; 5.82; 4.83 |
| The same under CUBIC | 12 | 9 | 4.16 |

Detection takes 2.2 s. With 14 chunks, some of the 10 workers get two, which need 0.84 s of their link. Traced downloads took 0.8 to 2.2 s, because credit that other repairs had already been given was still being used. The simulation shows the same: 0.1 to 0.5 s for the survey, 0.9 to 1.9 s until the download ends, and 0.3 to 0.7 s for the first uploads.

## `shaped_outage.py`

On 8-core VMs, where all 100 hosts and the kernel's queues share the processors:

| Attempt | Time to safety ÷ limit |
| --- | --- |
| First build | 1.40; 1.28 |
| Memory for the download or the upload, not both | 1.26 |
| Capacity in rounds | 1.28; 1.23 |
| Late staging | 1.18; 1.20 |
| An idle client's limit expires | 1.17; 1.22 |
| Queued reads move | 1.34; 1.25 |
| No limit on clients' links | 1.23; 1.35 |

The processors were saturated, half of the time in the kernel. Read p95 was about 1.0 s on VMs whose quiet median was 0.2 s, and 2.6 to 3.2 s on those where it was 0.35 to 0.4 s. So the VMs differ more than the last attempts do. A trace also showed downloads falling after 6 to 7 s, when the first repairs all upload together. The reported runs had 32 cores.

## Other links

`one-machine.json` with `--kernel-links --mtu 1500`, whose links have 0.4 of the reference rates:

| `--rate-scale` | Time to safety; limit, s | Note |
| --- | --- | --- |
| 1 | 36.9; 31.2 | 0529017 took 59.6 s at MTU 9,000. |
| 10 | 8.9; 5.2 | |
| 0.1 | Not reached | Client demand alone exceeded the links. Five requests reached the runner's timeout of 300 s, which violated `durable_upload`. |
| 0.1, with a tenth of the requests | Not reached in 360 s; 254 | Every guarantee held, but 3 running hosts were marked offline. |

In the last run, workers started 105 urgent repairs at once, and the next only after 100 s. They probably did not know the links' rates yet. That has not been profiled.

## Small pieces

**16 KiB.** `bandwidth-bound` is now limited by CPU on 8 cores: it took 44 to 65 s across VMs and builds. On one VM it took 51.5 s against 41.8 s for 0529017, whose test link was cheaper and counted no protocol bytes. Workers used 142 s of CPU against 69, and hosts 214 against 63. A quarter of a worker's samples are socket writes, of queries, credit and receipts. A shallower queue took 58.5 s. Not repeating surveys for small pieces took 56.6 s against 58.9, and was removed again.

**Up to 8 KiB, on slow links.** These pieces bypass the link scheduler, so the queue depth of sliced pieces delayed probes. With a depth of their own, running hosts marked offline fell from 30 to 0 in `restart-faults`. `stale-health`, on 20 kbit/s, still had 12 in 50 s, against 32 in 100 s.

**That depth (08e1309b) was a mistake, and b183199e removed it.** It admitted what finishes in one repair duration, which cannot grow once batching makes a repair last longer than its assumed 0.5 s. `critical-backlog` repaired 76,065 and 79,560 chunks in 75 s and never became safe; `mass-outage` repaired 30,454 chunks against 146,000 to 221,000. We had checked it only on slow links. The false offline marks are therefore back.

**4 KiB on loopback** fell to 0.70 of 0529017. Second rounds of `bench repair`, in chunks/s, with one variant at a time on four VMs in rotated order:

| Variant | A | B | C | D |
| --- | --- | --- | --- | --- |
| 81f21131 | 9,503 | 11,205 | 18,176 | 12,943 |
| The queue depth of sliced pieces | 8,763 | 10,309 | 13,779 | 9,932 |
| No new piece indexes | | 11,041 | 16,548 | 12,605 |
| No `mincore` before a small read | 13,195 | 17,997 | 20,518 | 17,435 |

**Wrong guess: that the new protocol was the main cost.** `mincore` had cost 1.3 µs more than `preadv2` in isolation, but much more in a busy host. Small reads use `preadv2` again, on a descriptor from `open`, which needs no reflection. With the shallow depth, five pairs then reached 0.76 to 0.88 of 0529017; with the ordinary depth, 0.56 to 0.65. Repairs that only wait for a processor thus cost about a quarter more CPU. A large initial budget with slower growth might serve both cases, and has not been tried.

**1 MiB on loopback** is also slower, and used 9, 37 and 6% more CPU in three pairs. It has not been profiled.

**`mass-outage` with its seed raised by 7717** took 5.2 and 6.75 s, of which detection took 2.85 and 3.0 s. Over 3,300 repairs were then in progress on saturated processors, and their p99 was 1.7 to 2.1 s. Small pieces have no priority there, so the chunks at risk probably waited with them. [A later entry](cpu-bound-repair.md) corrects that guess, and has the profiles.
