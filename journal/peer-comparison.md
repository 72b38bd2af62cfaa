# Comparing with the peers on two machines

## Problem

The ratio to SeaweedFS with 4 KiB pieces was 0.70 to 0.81 at commit f89f84e on a Zen 3 VM, and [1.2 to 1.8](benchmark-runs.md#peers-repair) at 94178a1 on a Zen 5 VM. That is no gain of ours: Wimbrel's rate stayed near 20,000 chunks/s, and SeaweedFS's halved. About 70% of its CPU time on the second VM was in the kernel. Its driver was also set up again for that VM, with 60,000 objects in 20 volumes. Neither commit ran on the other machine, so the manual quoted both ratios.

On Zen 5, the second 1 MiB runs of Wimbrel and Ceph had 5% and 4% CPU steal, loading included. All others had less than 1%.

## Repair at b3d9575d

This is the first comparison since the piece protocol was replaced. **Wimbrel is not twice as fast as the fastest peer: it was slower in 11 of 12 rounds.**

The systems ran one at a time on 8 cores (`taskset`) of an otherwise idle 32-core Zen 3 VM with 128 GiB, in an order that rotated with each run. Wimbrel ran the manual's commands, with `-XX:MaxRAM=32g`. These are all the runs on that VM, and each verified its data. Steal was 1 to 8 CPU seconds in five of the six second runs, loading included, and under 0.3 s otherwise.

| 1 MiB pieces | Chunks repaired | MiB rebuilt | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- | --- |
| Wimbrel, first round | 800 | 1,600 | 224; 156; 205 | 29.5; 39.9; 36.4 |
| Wimbrel, second round | 800 | 1,600 | 334; 165; 168 | 22.0; 30.9; 30.7 |
| Ceph 16, by its own timestamps | 738 | 1,134 | 258; 230; 269 | 28.2; 30.4; 27.0 |
| The same runs, by polling | | | 158; 179; 200 | |
| SeaweedFS 4.18 | 758; 719; 733 | 1,141; 1,134; 1,188 | 152; 138; 142 | 46.6; 51.7; 49.7 |
| **First round ÷ Ceph** | | | 0.87; 0.68; 0.76 | 1.05; 1.31; 1.35 |
| **Second round ÷ Ceph** | | | 1.30; 0.72; 0.62 | 0.78; 1.02; 1.14 |
| Second round ÷ Ceph by polling | | | 2.12; 0.92; 0.84 | |

| 4 KiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round | 55,000 | 15,342; 12,751; 16,214 | 0.49; 0.59; 0.46 |
| Wimbrel, second round | 55,000 | 20,991; 19,547; 23,898 | 0.36; 0.37; 0.31 |
| Ceph, by its own timestamps | 3,740 | 2,089; 1,655; 457 | 3.13; 3.87; 3.59 |
| The same runs, by polling | | 994; 914; 378 | |
| SeaweedFS | 60,000; 50,919; 54,032 | 26,219; 24,611; 27,523 | 0.25; 0.25; 0.24 |
| **First round ÷ SeaweedFS** | | 0.59; 0.52; 0.59 | 2.0; 2.4; 1.9 |
| **Second round ÷ SeaweedFS** | | 0.80; 0.79; 0.87 | 1.4; 1.5; 1.3 |

| Wimbrel's second round, CPU ms per chunk | 1 MiB | 4 KiB |
| --- | --- | --- |
| Workers | 11.7; 17.0; 17.0 | 0.180; 0.190; 0.154 |
| Hosts | 7.9; 9.6; 9.5 | 0.086; 0.091; 0.078 |
| Metadata | 1.8; 3.3; 3.2 | 0.075; 0.074; 0.063 |
| Scheduler | 0.4; 0.9; 0.9 | 0.015; 0.014; 0.013 |
| Roofline of the total | 8.7; 12.3; 13.1 | 0.047; 0.069; 0.047 |

The two slow second rounds with 1 MiB pieces used about 5.1 cores, and the fast one 7.3. Their roofline was also 40 to 50% higher, so the machine may explain part of the spread, although the peers varied much less. No profile was taken.

### The earlier comparisons understated Ceph

- Its driver timed repair by polling the manager's statistics, which here lagged the last placement group's `last_change` by 0.9 to 2.0 s. The manual now uses that timestamp.
- Each OSD had a 64 MiB cache, so Ceph read its sources from disk while the others read the page cache. It now has 2 GiB, 80% of it for data, and `bluestore_default_buffered_write`. In one trial of each setting, with 200 objects on a busy machine, that alone raised the rate from 40 to 52 objects/s and cut CPU time from 55 to 45 ms per object.

The lower ratio therefore does not by itself show a regression. Two of Wimbrel's three second rounds with 1 MiB pieces were, however, slower than all those of `f89f84e` below, which ran on another VM.

Dirty pages are now also synced before a peer's repair starts. SeaweedFS encodes its 20 volumes together and then runs `ec.balance`: encoding them one by one left all 14 pieces of a volume on one server in a trial.

### Differences in the work

| | Wimbrel | Ceph | SeaweedFS |
| --- | --- | --- | --- |
| Loss | 2 pieces of each chunk; 20 hosts remain | 2 of 20 nodes: 1.5 pieces per degraded object | 2 of 20 nodes: about 1.6 |
| Other transfers | | Relocates 17% more bytes | Copies every surviving piece to the rebuilder's disk |
| Encryption and authentication | Yes | No | No |
| Rebuilt pieces are synced | Yes | Yes | No |
| Unit of repair | Chunk, with a replicated record | Object, in 32 placement groups | Volume of 40 or 3,000 objects |
| Pieces of a chunk on one node afterwards | 1 | 1 | Up to 4 |
| Storage processes | 1, with shared logs | 18 | 18 |
| The time includes | Polling every 20 to 200 ms | Peering after `osd out` | Starting `weed shell` |
| Warm-up | The second round follows a first | None; 4 GiB of memory is prefaulted | As Ceph |
| Throttles | Defaults | 64 backfills and 32 recoveries per OSD, no sleep | 20 volumes at once |
| Verification | Decoding from rebuilt pieces, and fsck | Reading all objects, and a deep scrub | Reading all objects, and hashes of rebuilt pieces |

Counting rebuilt bytes instead of chunks multiplies Wimbrel's ratios to Ceph by 1.3, which still leaves each below 2. Ceph 16 is Debian 12's old release.

## Repair at f89f84e

8 cores of a 32-core Zen 3 VM, with the commands of the manual.

| 1 MiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round after start | 800 | 281; 246; 213 | 25.6; 24.6; 33.7 |
| Wimbrel, second round | 800 | 279; 323; 275 | 26.2; 22.2; 26.3 |
| Ceph 16 (Debian 12), BlueStore, ISA-L | 738 | 129; 144; 65 | 36.6; 32.7; 39.5 |
| SeaweedFS 4.18 | 669–725 | 96; 144; 154 | 75; 50; 46 |
| **First round ÷ better peer** | | 2.2; 1.7; 1.4 | 0.70; 0.75; 0.85 |
| **Second round ÷ better peer** | | 2.2; 2.2; 1.8 | 0.72; 0.68; 0.67 |

| 4 KiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round after start | 55,000 | 14,763; 12,483; 13,784 | 0.48; 0.58; 0.51 |
| Wimbrel, second round | 55,000 | 21,132; 21,143; 20,240 | 0.31; 0.33; 0.33 |
| SeaweedFS | 53,935–54,018 | 26,921; 30,410; 24,851 | 0.24; 0.23; 0.27 |
| **First round ÷ SeaweedFS** | | 0.55; 0.41; 0.55 | 2.0; 2.5; 1.9 |
| **Second round ÷ SeaweedFS** | | 0.78; 0.70; 0.81 | 1.3; 1.5; 1.2 |

A separate series used `--chunks 90000 --worker-age-s 0`, which adds a round with newly launched workers:

| 4 KiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round after start | 90,000 | 20,830; 19,431; 16,211 | 0.35; 0.38; 0.45 |
| Wimbrel, second round | 90,000 | 24,237; 25,908; 21,817 | 0.29; 0.28; 0.31 |
| Wimbrel, fifth second of new workers | | 20,860; 28,411; 22,708 | |
| Ceph | 3,740 | 1,094; 923; 923 | 4.2; 4.0; 4.6 |

New workers thus reached 86%, 110% and 104% of the second round's mean rate in their fifth second.

## Erasure coding at eb7ecf7

Input GB/s, out of cache.

| Processor | Outputs | Wimbrel | ISA-L | Ratio |
| --- | --- | --- | --- | --- |
| Zen 5, AVX-512 | 2 | 8.2; 5.7; 7.9 | 6.0; 8.0; 7.7 | 0.7–1.4 |
| | 8 | 3.9; 4.8; 4.8 | 2.5; 2.8; 4.1 | 1.2–1.7 |
| | 20 | 3.0; 2.3; 2.2 | 1.2; 1.0; 1.7 | 1.3–2.5 |
