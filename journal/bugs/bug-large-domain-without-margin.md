# A large domain left chunks without a margin

Status: fixed

## Problem

A region or subnet with over 60% of the hosts got a cap of 20, to spare the other hosts. A chunk then had exactly 10 pieces outside it. After losing one, it depended on that domain at health 29 or 28, where no repair starts, and no alert said so. If health is uniform over 28 to 30, that is 30% of all chunks, by calculation.

## Options

These were compared by calculation.

| Option | Result |
| --- | --- |
| Repair a chunk as soon as it loses a piece outside | A live count per chunk and domain, and a repair for each single piece. |
| Compute `impact` for the domain in each status | Exact, but it reads most of the host index under the shard's lock, and only reports. |
| **A cap of `repair_threshold` + 1 − `data_pieces`, 18** | Chosen. Above the threshold, 10 live pieces are outside. The other hosts take 12 pieces instead of 10: with 254 and 103 machines, 1.38 times the mean instead of 1.2, and 3.6 times at most. |

The margin was a tenth of the readable cap, which equals that formula only for the default threshold. It now follows the threshold, so a change of `repair_threshold` rebuilds the cached health.

A cap of 20 remains where fewer than 12 hosts outside accept pieces, or levels conflict. The cached required caps already show the chunks above 18, so `domain_dependence` names their domain at no cost in memory. It warns before the first piece is lost.

## A wrong guess

**The cap is enough.** It limits live pieces. A repair leaves the pieces of offline hosts in the record, so two that return bring the domain to 20, and the chunk to health 32. It can then lose three pieces outside without a repair.

Counting offline pieces toward the cap would send nearly all repair writes to the smaller domain. Instead, a repair reuses the indexes of as many offline pieces as could bring the domain above 18. Those pieces no longer count when their hosts return, so a domain at its cap has the repair traffic of `host_return_timeout_s: 0`. Domains with a cap of 10 are unaffected.

## Result

One run on a shared machine had 101 of 150 hosts in one region and about 1,400 chunks. Twice, 15 random hosts went offline for 15 s, and then 8 for good. Every guarantee held, and `impact --region` found no unavailable chunk in any of 12 samples. The previous rule was not run.

## Open

A chunk at risk is repaired into spare indexes, which replace no offline piece. If those hosts return, the domain can exceed 18 live pieces until collection releases the spare ones. The alert does not count that surplus.
