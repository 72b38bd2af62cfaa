# Regions and subnets as failure domains

## Problem

Placement knew only providers. In a review, seven of ten providers shared one /24 and counted as well spread. That subnet's failure made 60% of the files unavailable, although the other hosts could have held enough pieces.

## Design

`SpreadPolicy` gives each level the lowest cap with which the hosts can place a whole chunk. Gateways, workers, shards, the rebalancing plan and the status all use it. Each chunk has a required cap per level, and is misplaced if any exceeds the attainable one, as [for providers](provider-spread.md).

The options were compared by calculation; only the chosen design was built.

| Option | Why not |
| --- | --- |
| A tree of region, provider and subnet | The subnet of the review contains providers, and real providers span regions. |
| One required cap for all levels | Two subnets would raise it to 20, and a provider with 20 pieces would no longer be misplaced. |
| Recount the chunks when a region's cap changes | That reads every record, just after a region has failed. |
| Exact caps for every level | 5 more bits per chunk and level: 358 MiB at 300 million chunks. And two regions would be held to exactly 15 pieces each. |
| Four possible caps: 10, 18, 20, 30 | Chosen. 2 bits per level, or 72 MiB. A cluster on one subnet pays them too. |
| Exempt private addresses | A private /24 is often one rack. `spread_over_subnets` waives the level instead. |
| A configurable prefix length | Replicas derive the subnet id in the log, and their configurations may differ. |

**Load.** Subnets appear without anybody asking for them. With 12 hosts in a second subnet beside 5,000, a cap of 20 would send a third of all pieces to those 12, and uploads would stop when they are full. A region or subnet therefore gets no cap that gives the other hosts more than three times their even share. The alert still names the domain. Providers keep their stricter rule.

**18 or 20,** superseded by [a margin for large domains](bugs/bug-large-domain-without-margin.md). With 20 pieces in one domain, the loss of one other piece makes the chunk depend on it, and repair starts only at 27. So 18 is better, but with 254 and 103 machines in two subnets it gives the smaller one's hosts 1.38 times the mean, against about 1.2 with 20. The cap is 18 only where it costs no imbalance. Neither cap constrains the pieces that bring a chunk to 20.

**Conflicts.** Caps that are each attainable may not be so together. In the review's cluster, a subnet cap of 10 needs 7 pieces at each other provider. The lowest cap rises until a first-fit placement succeeds, and each is then lowered again as far as it can be.

## Failures and wrong guesses

- **A cap of 30 is no cap.** Hedges and surplus pieces count too, so a chunk can have more. On one subnet, such chunks would have had "excess" pieces. Caps from 30 are removed.
- **Scaling the hosts' sizes level by level gives the capacity.** With 6 providers and 3 regions of unequal overlap, it finds no room for one chunk. The plan takes the minimum over the levels, which is an upper bound.
- **The shard can reject a move that makes a chunk depend on a subnet.** Whether a level is required depends on the configuration. The shard checks only that some level improves; placement checks the rest.
- **The checker can use the enforced caps to attribute releases.** It drops them after 100 failed moves, and then reported 2,533 releases as uncommitted repairs. It now uses the lowest caps.
- **Building the policy is cheap.** Three users built it on every shard leader at each host event. In a full-size profile, rebalancing's copy took more CPU than the outage's update of health. The table of host statuses now holds one; that was not profiled again.

## Results

One run each, on a shared machine:

- `scenarios/region-outage.json` takes one of three regions offline under load, returns it, and loses a region for good. Every guarantee held over 8,934 repairs, with no client error and 1.02 reads per repair. No chunk was unavailable, and one was at risk, for 0.3 s.
- The review's growth cases still pass: uploads stop with 25% of the capacity free, where 24% is attainable, and no file depends on the new provider.
- `scenarios/rebalancing-faults.json` kept every guarantee over 2,173 repairs, with 1.02 reads per repair.

Placing 11 pieces of a chunk among 4,998 hosts on 357 machines, in thread CPU time. Each value is the best of six rounds; three alternating runs each with 20 and 357 providers, on an overloaded machine:

| Subnets | c54e3a56 | With levels | Load of the smaller subnet's hosts |
| --- | --- | --- | --- |
| One | 24 to 34 µs | 21 to 31 µs | |
| 254 and 103 machines | 21 to 28 µs | 21 to 36 µs | 1.20 times the mean |

## Open

- After a region returns, moves that could be releases fail until its hosts are checked. The first run had 485 failed grants, and released the pieces 16 s after the return.
- The history checker takes the caps of a cluster with regions or subnets from `SpreadPolicy`. Only its provider cap is independent.

## A placement can reach a dead end

A randomized test with overlapping regions and subnets failed once: a chunk had 8 pieces at one provider, against a cap of 7. Its caps left room for 31 pieces, and early choices had filled one region, so no remaining host was within all three caps. Placement never revises a choice. That layout is a test with 500,000 trials.

Placement now looks ahead. Where two or more levels have caps, it accepts a host only if first-fit can still complete the chunk, with the same routine that chose the caps. First-fit succeeds for the empty chunk by the choice of caps, and its own next piece preserves that, so a new chunk always has an acceptable host while its hosts respond. Revising earlier choices was no option, because their writes have begun. An exact test is a three-dimensional matching; first-fit may refuse a host that would have worked.
