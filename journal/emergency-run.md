# The full emergency on many machines

These runs use Reed–Solomon; [the runs with the product-matrix code](full-size-runs.md) supersede them.

## Problem

Full scale had been shown only without piece bytes. `scenarios/distributed/emergency.json` loads 380,000 chunks of 6.7 MB on 5,000 hosts, 372,000 of them at 20 pieces. Then 400 hosts vanish. The rehearsals scale its hosts, chunks and workers in proportion, and have a churn of 10% per hour instead of 3%.

Each one-core host VM serves seven hosts, which share one link of seven times their [reference rate](earlier-figures.md#wide-area-links), with the reference round trips and loss. It stores about 7 GB and has 4 GiB of memory, so many reads reach the disk. Workers have two cores. All traffic passes through a tunnel process that uses the VM's own cores. Every figure is one run.

The *TCP limit* is 3 s of detection plus one download of each chunk at risk, at the rate of `MeshBenchmark` from the host VMs to the worker VMs. It is about 10% below the report's `limit_s`, because a VM keeps its whole link when one of its hosts vanishes. `MeshBenchmark` used to draw a peer for each block, which would have collected its connections on the slow links and raised the limit. Each connection now keeps its peer.

## Rehearsals

| VMs | Change | Chunks at risk | Time to safety, s | TCP limit, s | Steady chunks/s per host VM |
| --- | --- | --- | --- | --- | --- |
| 56 | Fewer packets; repair began 20 s before the outage | 13,983 | 106.6 | 85 | 4.2 |
| 206 | Five metadata nodes | 60,509 | 124.4 | 90 | 3.9 |
| 206 | 7 of 8 repairs [staged](staged-repair.md) | 60,724 | 115.9 | 90 | 4.1 |

From 56 to 206 VMs, the steady rate scaled at 94% of linear. Each run passed every check, without a failed request or a running host marked offline. In each, the metadata leader, the leading scheduler and 5 to 7% of the workers were disconnected and lost power about 40 s after the outage. Plain TCP filled the links: 1.30 GB/s on 56 VMs with eight hosts each, from which the first limit is scaled, and 4.67 GB/s on 206.

## Packets

The first rehearsal had eight hosts per VM, and reached 130 of a possible 194 chunks/s. The fast hosts' cores were saturated, mostly in the kernel and the tunnel. The mean packet had 15 kB although the MTU was 60,000: a slice left as a header and then a `sendfile`, and each caused a receipt and acknowledgements. One run switched between variants every 20 s:

| Variant, cumulative | Chunks/s | Packets/s sent by a 160 Mbit/s VM |
| --- | --- | --- |
| Slices of 8 ms | 130 | 3,300 |
| `TCP_CORK` joins header and payload | 141 | 2,800 |
| Slices of 16 ms | 168 | 1,600 |
| 15 of 16 repairs staged | 162 | 1,250 |

In simulation the longer slices cost nothing: `deep-outage` took 42.8 and 43.0 s against 44.8 and 43.1.

**Wrong conclusion: that more staging gains nothing.** One of its two windows included the end of the backlog. On 206 VMs it gained 7%.

A fast host's core was then used as follows: 25% tunnel, 19% event loop, 18% disk threads, 14% the VM's other processes, 10% kernel threads, and 11% stolen. The Java profile was flat; its largest entry was frame authentication, at 8%.

## Losing both leaders

No repair was granted for 7 to 8 s: about 3 s for the election, and then 4.4 s, because a new cluster leader assumes that the scheduler's lease has just been renewed. Repairs in progress cover part of that, and 5 to 7 s are lost. When the machines reset their connections instead of falling silent, about 2.5 s were lost. Counting the lease from the last contact with the old leader was not tried: one follower's last contact does not bound the last renewal.

## Machines that disappear

About 1 VM in 120 had been lost within 20 minutes, and one missing log made the whole history uncheckable.

| Option | Assessment |
| --- | --- |
| Send each event before acting on it | Complete, but adds a wide-area round trip to every write. Not built. |
| Repeat the run until no VM is lost | Unlikely to end on 1,000 VMs. |
| **Send logs every second, and count what a lost end leaves unchecked** | Chosen. |

In a test on 56 VMs, with logs sent twice as often, two workers and two host processes were frozen for good, during loading and during repair. That left 27 pieces and 21 grants unchecked, of 304,330 events. Four host VMs also lost power in the middle of repair, which discarded their unsynced writes. Every check passed, and no piece was later found missing.

## Loading

Loading took 160 s on 56 VMs and 228 s on 206. **Wrong guess: that one saturated VM delayed every chunk.** With hedged writes it took 235 s. The hedges stay, for hosts whose links are broken. Each worker had only four batches in progress, and each chunk probably waited for the slow start of a rarely used connection; it now has ten.

## 1,000 VMs

**This run has no time to safety and no checked history.** The unscaled scenario ran once at 0afbb8a3, with 275 workers and 5,000 hosts on 715 VMs.

- It ran unattended, so the link limits, the longer round trips and the power losses, which were all applied by hand, never happened. Only the fast hosts' 20 ms was in place. The runner reported the three missing failures as errors.
- Loading 5.2 TB, the run of 170 s and the verification took 463 s together. No client request failed, `fsck` found no mismatch, and 278 files read back correctly.
- The merge produced 13,035,887 events. Their check was still running 137 s after the run, and the VMs were released before the report was copied.

A repetition needs 1,329 cores for about 26 minutes, half of which is their start. Schedule the conditions, the faults and the release of idle VMs before starting the runner, with a `start_delay_s` long enough to absorb the variation in loading. Copy the runner's log as soon as it ends. Measure plain TCP first.
