# No piece moves away from a nearly full provider

Status: fixed

It is fixed; for providers with no free byte, by [rebalancing](../rebalancing.md).

Found by the tester of [the space for uploads](bug-repair-fills-hosts.md) (a model), in two runs. One provider with 6.1% free held 191 chunks, and the operator imported an empty one. No chunk counted as misplaced, and none moved. After the first provider was killed, 8 of 8 reads failed. 905709d moved them all.

## Cause

One cap applies to all providers, and rises until the others can take the excess of any one. The old provider could take none from the new, so the cap became 30, which also excused its own excess. By reading, 905709d does that once a provider is full. The space for uploads extended it to hosts with 5 to 7.5% free.

The wrong guess behind that was to call a move routine, "a piece that its chunk is safe without". A chunk with 30 pieces at one provider is one failure from loss.

## Fix

A move between providers is not routine. Hosts with 5 to 7.5% free accept it, so they count for the cap again, and the second set of caps in placement is gone.

Only counting those hosts was rejected, because moves towards them would fail without end.

## Cost

Moves can use a provider's space for uploads and its reserve, as at 905709d.

The original case was rerun once, with 40 uploads after the import. Moves of the new chunks took the old provider to 0% free, which stopped all moves for about 40 s, until collection had freed it. All then finished, and 235 of 235 files survived its death. One upload got a 503 as that provider passed 5%.

## Why the cap does not solve the rest

A provider with no free byte still raises the cap. Uploads stop at 5%, so that takes repairs or moves which have used the whole reserve of all but nine of its hosts, and at most one other provider with space. Three fixes were compared by reading, and none was built.

| Option | Assessment |
| --- | --- |
| Count full hosts too | Every chunk that is uploaded to the new provider is misplaced and cannot move. Each retry reads its record, which breaks the read bound. |
| Exempt the only provider with space | Each change of that state recounts all its chunks, and moves keep the old provider at that threshold. |
| A cap for each source provider | Correct, but cached health must hold each chunk's provider, which changes the checkpoint format. |

## Tests

`AttainableCapTest.chunkAtNearlyFullProviderIsMisplaced` was the expected failure. It and `MultiAddressPlacementTest.movesAPieceToAThirdMachineThatDefersRoutineRepair` failed without the fix. `RebalancerTest.movesExactlyTheExcessOfAProviderWithoutAFreeByte` replaced the expected failure for the rest.
