# One download path for two codes

## Problem

`PieceDownload` knew two cases: a range from its data pieces, or ten whole pieces. The [product-matrix code](product-matrix-code.md) adds repairs from 11 to 18 partial pieces, range decoding from 18, and a header that one source must supply. A path per case would have repeated surveys, replacement, evidence and the last resort.

## Decision

In both formats a piece is a sequence of separately authenticated frames, so a *set of frames* is the only unit. A code offers plans as demands, "any n of these pieces, each with these frames". `PlanSelector` gives each its cheapest sources and keeps the cheapest plan. The download requests the runs of frames that it lacks, and ends when the received frames contain any plan.

Replanning needs no logic of its own: frames that have arrived or are expected cost nothing. Going from `count` to `count + 1` pieces drops one source and asks the others for one more sub-block. At `count` 9 that is ten whole pieces, so the last resort also reuses everything.

| Option | Why not |
| --- | --- |
| Byte ranges instead of frames | Every consumer would round them to frames, and overlapping ranges are harder to subtract than bit sets. |
| A read with several ranges | Vacant spare indexes are taken in ascending order, so a plan is one run per source, except after a spare piece was lost. A gap costs one more request. Without it the protocol is unchanged, and hosts of the previous release serve the new code. |
| A buffer of a whole piece per source | 18 pieces of memory for a download of 2. Each run keeps its own buffer, and the kernels read it there. |
| A plan that cannot change | A slow source would restart the download. |

A run that is withdrawn halfway is lost. In the link simulation 0.1 to 0.7% of repair's bytes went unused, and 2.8% on links of a tenth of the rate.

## Range reads

400 reads of 64 KiB from 24 chunks on 60 local hosts, one run. The figure is host bytes per byte read.

| Cluster | Reed–Solomon at c54e3a56, from an earlier run | Product-matrix |
| --- | --- | --- |
| Healthy | | 1.2 |
| After 6 hosts left and repair ended | 20 | 3.5 |

A missing frame costs the same frame of 18 pieces. Reed–Solomon chunks still fetch ten whole pieces, because their checksums cover whole pieces.

## Mistakes

- **Healthy reads decoded.** The old path compared a discounted direct read with ten undiscounted sources. The first planner discounted the data pieces in every plan, so the best ten could never lose. About 90% of whole-chunk reads on a busy loopback cluster used a plan that decodes. A decoding plan now pays the discount back.
- **The link simulation could not be scaled.** It ran real pieces of 8 KB, each byte counting 94 times. The header would have counted as 137 KB, and sub-blocks would have bypassed link scheduling. It now has a codec with real layouts and no content, so it no longer compares the bytes that its clients read.
- **Spare pieces need a new host.** A chunk at risk whose only possible target is the host of its own unreadable piece must overwrite that index. So spare indexes are offered only if another host is eligible.
