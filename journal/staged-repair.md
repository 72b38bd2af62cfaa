# Staged repair

The choice of a stage and its reads are superseded by [repair leases](repair-leases.md).

## Problem

A chunk at 18 pieces is safe after 2 uploads, but a repair made 12 and committed them together. So safety waited for the slowest of 12 hosts, and for six times the upload bytes.

## Options

| Variant | Downloads | Metadata reads | Uploads before safety |
| --- | --- | --- | --- |
| Complete: one commit | 1 | 2 | All |
| Early commit: the safe pieces first, then the rest at low priority, from memory | 1 | 3 | Few, but the repair keeps its slot and memory |
| Safe only: the rest is a later, ordinary repair | 2 | 4 | Few |

All three are values of `Staging`. `bench links --without STAGING` always completes, and `--without SAFE_ONLY` commits early in its place. Seed 1:

| Policy | Reference links, limit 41.6 s | GiB moved | Workers of 150 Mbit/s, limit 24.7 s | GiB moved |
| --- | --- | --- | --- | --- |
| Complete | 51.9 | 32.0 | 51.8 | 11.3 |
| Early commit | 58.05 | 32.0 | 45.45 | 11.3 |
| **Safe only while other chunks at risk wait; else early commit** | 44.75 | 37.8 | 39.6 | 13.1 |

**Wrong guess: that an early commit is free.** In a long backlog it is the slowest. Its remaining uploads wait at low priority and hold the slots that the next chunks at risk need. It wins only when nobody waits, so the policy uses it then.

Safe only costs 15 to 18% more traffic in such an outage, for the second download.

## The read bound

A staged repair counts once for `bounded_reads`. Safe only would then use all 4 reads, and leave none for faults. Each repair of a chunk at risk earns 1.75 spare reads, and stages spend them. Half a read of that first fills a reserve, of one read for each repair in progress, which failed attempts deplete. So 5 of 8 repairs are safe only in a new or failing worker, and 7 of 8 in a long backlog. The table above has a fixed 5 of 8. On 206 VMs whose processors were saturated, the reserve took [time to safety](emergency-run.md) from 124.4 to 115.9 s.

A repair also commits its confirmed pieces when they have waited 5 s for slower ones. That costs a read which a staged repair has already spent. Since 0afbb8a3, such a repair does so only if its worker has committed nothing for 10 s. That took `staged-slow-links.json` from 3.89 to 3.43 reads per repair, in one run each.

The stage is chosen when the upload begins, and not at the grant, because the backlog may end during the download. In `shaped_outage.py`, the runs before and after that change took 1.28 and 1.23, then 1.18 and 1.20 times their limits.

## Small pieces

`critical-backlog` did not gain: 43.7 and 42.6 s, against 41.2 s for 0529017 on the same kind of VM. Later pairs, each on one VM, showed a loss: 40.8 and 41.0 s against 30.7 and 31.3 s. Its pieces are tiny and its limit is CPU. Ten downloads and two metadata operations per chunk remain, and the new protocol costs more per request, which outweighs the uploads saved. See [wide-area runs](wide-area-runs.md#small-pieces).
