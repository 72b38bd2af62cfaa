# No piece moves away from a nearly full provider

Status: open

Found by the tester of [the space for uploads](bug-repair-fills-hosts.md) (a model), in one run. One provider with 6.1% free held 191 chunks, and the operator imported an empty one. No chunk counted as misplaced, and none moved. After the first provider was killed, 8 of 8 reads failed. 905709d moved them all.

## Cause

One cap applies to all providers, and rises until the others can take the excess of any one. The old provider could take none from the new, so the cap became 30, which also excused its own excess. By reading, 905709d does that once a provider is full. The space for uploads extended it to hosts with 5 to 7.5% free.

## Why it is open

No fix has been tried. Counting those hosts as targets again would make moves towards them fail without end. A cap for each source provider changes cached health and a replicated command. Undoing the space for uploads would leave the same bug for full providers, and let repair stop uploads again.

## Test

`AttainableCapTest.chunkAtNearlyFullProviderIsMisplaced` is expected to fail.
