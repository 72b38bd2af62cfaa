# Comparing with the peers on two machines

## Problem

The ratio to SeaweedFS with 4 KiB pieces was 0.70 to 0.81 at commit f89f84e on a Zen 3 VM, and [1.2 to 1.8](benchmark-runs.md#peers-repair) at 94178a1 on a Zen 5 VM. That is no gain of ours: Wimbrel's rate stayed near 20,000 chunks/s, and SeaweedFS's halved. About 70% of its CPU time on the second VM was in the kernel. Its driver was also set up again for that VM, with 60,000 objects in 20 volumes. Neither commit ran on the other machine, so the manual quotes both ratios.

On Zen 5, the second 1 MiB runs of Wimbrel and Ceph had 5% and 4% CPU steal, loading included. All others had less than 1%.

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
