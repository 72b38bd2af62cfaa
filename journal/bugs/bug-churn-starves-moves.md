# Churn starves the moves of chunks that are concentrated on one provider

Status: refuted

Suspected in a review of the journal (a model): moves wait behind every chunk at or below the threshold, and [the backlog never reaches 0 under churn](../incident-history.md).

That backlog includes the repairs in progress. Dispatch waits only for chunks that have not started, so moves get every slot that repairs leave free.

`MovesUnderChurnTest` runs the production scheduler, worker and shard in virtual time. 200 chunks have all their pieces at one provider whose hosts never fail. One of 600 other hosts is replaced every second, which is 200 times the design churn. The backlog of repairs is not empty in any of the 120 samples, and no chunk is misplaced at the end. No run on real processes was made.

Moves do wait while repairs need all the capacity. The brief requires that: a chunk with 30 pieces may not start before one with 27. A concentrated chunk that falls to the threshold is spread by its ordinary repair.
