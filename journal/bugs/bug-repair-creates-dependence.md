# Repairs and drains could leave a chunk dependent on one provider

Status: fixed

Both cases were found by reading (a model), after [the fix for uploads](bug-full-providers-waive-spread.md).

## Repair

Repair stores lost pieces at the only provider with space. The chunk is then complete, and waits only if it exceeds the attainable cap. That cap guarantees every misplaced chunk a target, so it stays high while few hosts outside the provider have space. With 5 such hosts it is 25: a chunk with 23 pieces there and 7 elsewhere stayed dependent, although 3 moves would have ended that. Repair itself chose among all hosts within 25, and so rarely took those 5. And while the provider itself was full, the cap was 30.

| Option | Why not |
| --- | --- |
| Refuse a 21st piece at one provider | The chunk is blocked, and so are the healthier chunks whose moves would make room for it. It also has fewer pieces against every other failure. |
| Lower the attainable cap to 20 | Chunks whose pieces are already on the few targets would be granted and read again and again. |
| Read the dependent chunks as maintenance, and request the moves that have a target | Chosen. The pass of [rebalancing](../rebalancing.md) already does that for full hosts. |

The pass starts when a host begins to accept pieces, and backs off to 16 minutes while nothing moves. Placement now also prefers any host that keeps a domain at 20, and such a move must leave the domain.

## Drain

A drain released its pieces without a copy if 30 others were live. If more than 20 of those were at one provider, the draining pieces were the ones that let the chunk survive it. The pieces beyond 20 now justify no release, like unchecked ones, so the drain copies its pieces or waits. Collection on a host that is low on space had the same fault, and has the same condition.

## Tests

Each fails without its part of the fix.

- `RebalancerTest.endsADependenceAsSoonAsOneOtherHostHasSpace`
- `PlacementMovesTest.repairUsesTheFewOtherHostsBeforeAChunkDependsOnOneProvider` and `dependentChunkMovesPiecesOnlyOutOfItsProvider`
- `SpreadMovesTest.drainCopiesThePiecesWithoutWhichAChunkDependsOnOneProvider` and `collectionReleasesNoDrainingPieceThatTheSpreadNeeds`
