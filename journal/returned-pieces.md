# Pieces on hosts that return

## Problem

At `0529017` a repair erased the location of each piece that it rebuilt, so the piece of a host that returned was garbage. Six 10 s outages, each of 15% of 200 hosts, caused 1,746 repairs of 400 chunks although no piece was lost. Once repair runs at the bandwidth limit, time to safety falls only if an outage puts fewer chunks at risk.

## Policies in simulation

`wimbrel bench policy returns`, seed 1; [the manual](../docs/returned-pieces.md#method) describes the trace. It uses the production `PieceIndexOrder`, `RepairTargets` and `ChunkLocations`. The queue, the placements and the rejected policies are models. Bandwidth is 10 transfers per chunk and hour, about 1 Gbit/s per host at full size. No run of any policy, trace or threshold from 23 to 28 lost a chunk; 2,000 chunks cannot show rare losses.

With 90% of hosts returning:

| Policy | Threshold | Transfers per chunk and day | Stored pieces with trash | At risk of 300 million | Computed time to safety, s |
| --- | --- | --- | --- | --- | --- |
| `discard` | 25 | 9.4 | 37.9 | 117,000 | 2.99 |
| `discard` | 27 | 22.8 | 51.4 | 19,000 | 0.48 |
| `delay` | 25 | 6.3 | 31.7 | 432,000 | 11.05 |
| `delay` | 27 | 11.6 | 36.4 | 75,600 | 1.93 |
| `oracle` | 25 | 4.6 | 27.5 | 1,100,000 | 28.08 |
| `oracle` | 27 | 6.8 | 28.4 | 180,000 | 4.58 |
| `second_location` | 25 | 6.6 | 37.1 | 19,400 | 0.49 |
| `second_location` | 26 | 8.9 | 40.1 | 4,220 | 0.11 |
| `second_location` | 27 | 14.4 | 45.6 | 946 | 0.02 |
| `new_indexes` | 25 | 4.9 | 30.2 | 56,900 | 1.45 |
| `new_indexes` | 26 | 5.8 | 30.7 | 17,700 | 0.45 |
| `new_indexes` | 27 | 7.1 | 31.2 | 5,620 | 0.14 |
| `new_indexes` | 28 | 9.8 | 31.8 | 1,920 | 0.05 |

Transfers and chunks at risk in the other traces:

| Trace | `discard` 25 | `delay` 25 | `oracle` 25 | `second_location` 25 | `new_indexes` 25 | `new_indexes` 27 |
| --- | --- | --- | --- | --- | --- | --- |
| `none_return` | 45.0; 344,000 | 41.6; 1,390,000 | 45.0; 344,000 | 45.0; 344,000 | 45.0; 344,000 | 65.8; 43,000 |
| `half_return` | 27.9; 246,000 | 23.6; 864,000 | 22.6; 670,000 | 25.0; 141,000 | 23.1; 202,000 | 34.1; 22,600 |
| `long_absences` | 57.8; 643,000 | 47.7; 2,810,000 | 22.0; 44,100,000 | 44.2; 183,000 | 24.7; 236,000 | 39.0; 61,600 |
| `provider_outages` | 9.8; 123,000 | 6.5; 446,000 | 4.7; 1,180,000 | 6.8; 19,700 | 5.0; 57,300 | 7.3; 5,910 |
| `uneven_hosts` | 4.7; 105,000 | 2.9; 321,000 | 2.2; 666,000 | 3.1; 16,600 | 2.2; 39,000 | 3.0; 3,900 |

New indexes won. A delay and the oracle save traffic by adding risk. At equal risk, second locations need more traffic and a fifth more space, and a host event could no longer add or subtract 1 per piece.

The default threshold is 27, the highest that needs less traffic than before when 90% return. It needs 22% more than before if half return, and 46% more if none do. Existing configuration files name 25 and keep it.

### How long and how many locations to keep

| Variant, at threshold 27 | Transfers | Data pieces missing | Transfers with `long_absences` |
| --- | --- | --- | --- |
| 40 locations, 6 h (chosen) | 7.13 | 9.1% | 39.0 |
| 35 locations | 7.41 | 8.4% | 57.7 |
| 62 locations | 7.14 | 9.1% | 27.4 |
| 1 h | 7.46 | 7.3% | 43.2 |
| 24 h | 7.07 | 13.0% | 38.5 |
| No timeout | 7.07 | 22.1% | 38.4 |

The first design had no timeout. It overlooked that the code is systematic: a lost data piece that is never rebuilt turns each range read of it into a download of 10 pieces. `discard` at 25 has 4.9% missing. A bound of 62 would save 30% with absences of 6 hours, and nothing with short ones; it would let a record and its index entries double.

### Placement

`provider_outages`, threshold 27, 50 providers with 1% to 14% of the hosts each. The first column is sampled, and rests on few chunks.

| Placement | At risk after a provider outage | Pieces on the faster half | Highest provider load per host, of the mean |
| --- | --- | --- | --- |
| `uniform` | 6,510 | 50% | 1.4 |
| `fast_hosts` | 7,600 | 94% | 1.5 |
| `most_providers` | 1,350 | 51% | 2.2 |

Using as many providers as possible divides that risk by five, but gives the smallest providers twice their share, so they would fill first. It was not adopted; threshold 28 divides the risk of every kind of outage by three. Comparing four hosts by a fixed speed does concentrate pieces. [Production placement did so too](piece-concentration.md).

## Checking a piece without an upload-time checksum

| Option | Result |
| --- | --- |
| Extend the checksum table | Changes the piece format, and existing chunks gain nothing. |
| Checksum the new piece after coding | Certifies a coding error instead of detecting it. |
| Decode one checksummed piece from the new ones | Errors at one position of two new pieces cancel once in 255 times. |
| Decode as many checksummed pieces as there are new ones | Chosen. The map is a bijection, so every error reaches a checksum. |

Rebuilding and sealing five pieces of 768 KiB took 3.4 to 3.9 ms of CPU with new indexes, and 2.1 to 2.2 ms with old ones (three alternating rounds, shared machine). A new piece is never copied alone, because it cannot be checked alone.

## On a running cluster

One run each, on an 8-core machine with a load average of up to 30, so only counts are comparable.

`scenarios/returned/six-outages.json` made 412 repairs; the target was 750. The 1,746 above came from a separate run of that outage pattern. `faults.json`, in which hosts return with corrupt, dropped, old and empty disks, passed every check.

`churn.json` has 4,000 chunks on 400 hosts, of which 0.5% go offline per second; 90% return, after 12 s on average. Seconds 150 to 300:

| Build | Threshold | Piece transfers | Expected at risk after an 8% outage, per million | Stored pieces |
| --- | --- | --- | --- | --- |
| `0529017` | 25 | 79,949 | 1,425 | 150,736 |
| New indexes | 25 | 32,713 | 501 | 126,009 |
| New indexes | 27 | 52,247 | 60 | 130,589 |

The runs at 25 passed. The new build also has faster detection and other transfer code; `host_return_timeout_s: 0` would isolate the policy, and was not run. The run at 27 was terminated during its final read-back, so it has no verdict. Its history shows no violation before that moment. This churn keeps more hosts temporarily offline than the simulated one (5% against 2%), which favors new indexes, and 150 s is a short warm-up.

### Targets that those runs left open

- **A fifth of the time to safety.** An 8% outage puts about 6 of 4,000 chunks at risk, so the scenario ends with a 20% outage on links of 0.02 Mbit/s. That put 473 chunks at risk at `0529017`, 240 at threshold 25 and 194 at 27: the gain shrinks as the outage grows. No run reached safety in the remaining 40 or 50 s. The accelerated churn continued, and probably kept taking chunks from 20 to 19.
- **No host returns.** Only simulated, where traffic and risk equal those of `discard`.
- **300 million chunks.** `bench health --surplus-pieces 10` ran only at [an eighth of the size](provider-spread.md), where surplus added 11% to the CPU time of an outage and 0.3% to the heap. The full size took 0.91 to 0.94 s before, so it may now exceed 1 s.

### The policy by itself

Commit `871b33ec`, one run each on its own 8-core VM; all passed. The baseline is the same build with `host_return_timeout_s: 0`. `churn.json` ran for 420 s, with links of 0.05 Mbit/s from its 20% outage on.

| Hosts return | Policy | Piece transfers | Expected at risk after 8%, per million | Stored pieces | At risk after 20% | Time to safety after detection, s |
| --- | --- | --- | --- | --- | --- | --- |
| 90% | Discard, 25 | 79,661 | 1,093 | 150,261 | 233 | 30.0 |
| 90% | Keep, 25 | 33,922 | 517 | 125,991 | 129 | 17.8 |
| 90% | Keep, 27 | 53,347 | 59 | 130,983 | 55 | 8.8 |
| None, at half the churn | Discard, 25 | 126,083 | 1,506 | 110,839 | 902 | 83.6 |
| The same | Keep, 25 | 121,975 | 1,475 | 110,703 | 978 | 89.5 |

Time to safety fell to 0.29, which misses a fifth. It follows the chunks at risk, and a 20% outage reduces those only to 0.24; an 8% outage leaves too few of 4,000 chunks to time. Without returns it was 7% longer, with 8% more chunks at risk in that draw, so one pair cannot show a bound of 5%.

At 300 million chunks with surplus pieces, 400 hosts left in 1.07 s and returned in 1.06 s, with 1.72 GiB. The outage used 7.6 s of CPU on 8 cores, so CPU is the limit. [The fifth round](health-updates.md#fifth-round) brought both below 1 s.

## Against the released build

These runs use the production code of `0529017`. Only its scenario runner was changed, to accept `pause_before_outage_s`. The builds of a comparison ran side by side on one 8-core AMD EPYC VM. Equal seeds give equal churn times, but not always the same hosts.

### Steady state

`churn-long.json`: 160,000 chunks on 300 hosts at 0.3 Mbit/s, 750 s of churn with 90% returning, then five 8% outages of 15 s. One run each; both passed. The first three rows cover seconds 375 to 750. A report's `steady_state` ends at the last outage, so the checker was changed to end it at the first.

| | `0529017`, threshold 25 | `68978aec`, threshold 27 | Ratio |
| --- | --- | --- | --- |
| Piece transfers | 2,108,550 | 1,765,907 | 0.84 |
| Stored pieces, with trash | 5,280,229 | 5,038,875 | 0.95 |
| Expected at risk after an 8% outage, per million | 796 | 51 | 1/16 |
| At risk after each outage | 22; 46; 23; 17; 21 | 0; 1; 0; 1; 0 | 1/65 |
| Time to safety, with detection, s | 3.8; 3.7; 4.0; 3.7; 4.0 | 0; 2.4; 0; 3.3; 0 | |

The counts are below the expectation, because losing 24 of 300 hosts has a thinner tail than independent failures, and hosts return during the pause. Detection took up to 3.8 and 2.4 s, so these times say nothing about bandwidth. One host that failed again 0.9 s after its return was not detected within 15 s; `dd6d9113` corrects that.

### Time to safety

No direct run of this size can be limited by bandwidth. A steady state takes about three repairs per chunk, and the outage endangers one chunk in several thousand. Links on which the emergency lasts 5 s would need many hours of warm-up.

Slowing the links to 0.02 Mbit/s just before the outage failed. With 200,000 chunks, `0529017` had up to 5,250 repairs in progress, and was not safe after 50 s. The new build had 8 chunks at risk and took 11.6 s after detection, but reported up to 18,744, evidently because it marked running hosts offline. That measures the reaction to a collapse of the links, not the policy.

The measurement therefore has two stages. The health histograms of the runs above were scaled to the design's 60,000 chunks per host, and an 8% loss was applied by calculation. For 100 hosts that leaves 4,776 chunks at risk with discarded pieces, and 303 with kept ones. `replay-discarded.json` and `replay-kept.json` load those, plus 1,000 at health 20, on the 92 remaining hosts. Pieces and wide-area rates are both divided by 24. Seconds to safety for seeds 1 to 3; all 12 runs passed:

| Health after the outage | Repaired by `0529017` | Repaired by the code of `4b797055` |
| --- | --- | --- |
| Discarded, threshold 25 | **108.3; 108.1; 109.0** | 102.7; 102.0; 102.1 |
| Kept, threshold 27 | 11.6; 13.5; 14.3 | **10.1; 10.0; 10.9** |

Together the ratio is 0.09 to 0.10. The policy alone gives 0.10 to 0.11 with the new transfers, and 0.11 to 0.13 with the old. The transfers alone give 0.94 on the long backlog, and 0.74 to 0.87 on the short one. The ratio exceeds that of the chunks, 0.063, because few repairs end in the first 5 s. The replay omits the millions of safe chunks that also need repair.

A first set, with 8 chunks per file, failed `durable_upload` at time 0 in 6 of 12 runs, on both builds. The loader records placeholder locations below 20 pieces, and marks them unreadable after each file. In the one run examined, an audit found one first and the host was quarantined. The loader apparently retried a large file, and left 104 chunks of the first attempt unmarked. One chunk per file avoids that; the loader is unchanged. Where that set gave times, they were 134 and 142 s, 101 s, 13 to 19 s, and 10 and 11 s, in the table's order.

### No host returns

`none-return.json`, threshold 25: 220 s of churn, then a 25% outage on links of 0.5 Mbit/s. Seeds 1 to 3; all passed.

| Build | Transfers before the outage | Time to safety after detection, s |
| --- | --- | --- |
| `0529017` | 57,339; 81,048; 84,086 | 22.6; 28.7; 43.3 |
| New, with `host_return_timeout_s: 0` | 56,564; 81,276; 84,359 | 20.6; 28.7; 44.8 |
| New | 58,067; 80,382; 82,965 | 20.1; 28.8; 44.2 |

Against `0529017`, traffic differs by at most 1.3%, and time by −11%, +1% and +2%. The earlier 7% did not recur.

### Faults and old data

`faults.json` passed every check with the new seeds 7301 to 7306.

`0529017` stored 400 chunks on 200 hosts, and the cluster was restarted with each build, at the stored threshold of 25. Six 10 s outages, each of 30 other hosts, then caused 2,033 repairs with `0529017` and 424 with the new build. Both read the file back exactly, and `fsck` found no mismatch.

## Mistakes

- The first risk estimate treated a piece with two copies as having one, and made `second_location` look five times as risky as it is. The sampled provider outages disagreed with it, which exposed the error.
- The first commit rule looked up the host of a new index beyond the end of the record, which would have stopped every replica. The first shard test found it.
- A chunk with a piece on every accepting host counted as blocked. With a surplus, a drain needs no target, and would have held all healthier chunks forever.
- Kept locations of a dead provider hid a concentration on the others from the provider cap, until records got `superseded_mask`.
