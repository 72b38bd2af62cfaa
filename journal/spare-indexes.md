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
