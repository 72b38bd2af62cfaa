# Keeping spare indexes free

## Problem

The product-matrix code builds only the pieces 40 to 48 from stored byte ranges. A chunk whose spare indexes are occupied by live pieces pays for ten whole pieces in its next emergency. Before, a surplus piece left its record only through a drain or a lack of space, so spare pieces would have stayed until their hosts left.

## Options

These were compared by analysis.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Does routine repair use spare indexes? | Never. A record names a host once, so with 30 usable hosts an unreadable spare piece would leave its chunk at 29 for good. | Only to overwrite an unreadable spare piece or to move a draining one. Neither takes a free index. |
| When is a spare piece released? | At the commit that completes the chunk. No host has returned by then, so there is no surplus. Rebuilding an ordinary piece in its place costs a further download. | By the collection pass, whose scan reads every record anyway, once 30 other pieces are live on checked hosts. |
| What about a spare piece on a lost host? | Keeping its location. Routine repair never reuses that index, so the host's record could never expire. | The same release. |

A release gives up surplus, but never goes below 30 pieces. An 8% outage puts such a chunk at risk with a twentieth of the probability of one at 28, and those dominate the total. If no host returns, a chunk has no surplus, and keeps its spare pieces until churn removes them. Nine indexes last for three to nine emergencies of one chunk.

The health index, the masks and the host formats already allowed 62 indexes. The only bounds of 40 were in commits, adoption, the index order and the count of hosts that proves a target exists.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/returned-pieces.md) explains the model.

- A record has 40 ordinary indexes: a third more than `total_pieces`, up to 62. Each piece has its own index and host.
- The product-matrix code adds the [spare indexes](../docs/formats/piece.md) 40 to 48 for chunks at risk, which take vacant ones first, never a live one, and then ordinary indexes. Routine repair only overwrites or moves a spare piece. Collection releases it once 30 others are live on checked hosts.
- A repair first reuses the indexes of unreadable pieces, and of hosts that are draining, removed, quarantined or offline for `host_return_timeout_s` (6 hours, counted anew when a metadata node restarts). So it does with offline hosts whose return would bring a [large domain](../docs/providers.md) above 18 pieces. It then takes unused indexes, and last those of the hosts that left first.
- Reads, audits and collection treat all recorded pieces alike. A returning host is [reconciled and audited](../docs/maintenance.md) at once; until then its pieces count toward health, but not toward `safe` or a release.
- A drain, or a host that is low on space, releases a piece without a transfer if 30 others are live on [checked hosts](../docs/maintenance.md#checked-hosts) that are not draining. Otherwise a drain copies or rebuilds it. The piece leaves the record before it is deleted.
