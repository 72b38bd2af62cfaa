# Full providers let acknowledged files depend on a new one

Status: fixed

Found in a review of cluster growth (a model). It is a case of [an earlier bug](bug-upload-depends-on-one-provider.md).

## How it showed

Ten providers were full, and 30 hosts joined at a new one. At c54e3a56, 178 of 200 uploads then succeeded, and 155 of those files became unavailable when the new provider stopped. Until then the status said `safe`, with no alert and no misplaced chunk.

## Cause

An upload needed a spread only if the hosts with space for uploads could attain one. Full hosts thus waived the rule, although offline ones did not. A test required that behaviour.

## Fix

Every registered host counts unless it drains. `UploadTargets` holds the rule, so the gateway's 503 and the alert `uploads_refused` give the same cause. `provider_dependence` counts the stored chunks that already depend on one provider, and [rebalancing](../rebalancing.md) makes the room that resumes uploads.

A drain could also create the dependence, when the rest of its provider was full. Placement now leaves such a piece where it is, and the chunk is blocked. That check is not in the shard, whose replicas may differ in `max_pieces_per_provider`, which waives the rule.

In one rerun, 17 uploads succeeded before the old hosts were full, the others got 503, and no chunk was unavailable or at risk without the new provider.

## What remains

Repairs and drains could still create the dependence; see [their fix](bug-repair-creates-dependence.md). The alert is now `domain_dependence`.

## Tests

`UploadSpreadTest.rejectsAChunkUntilOtherProvidersHaveSpace` replaces `acceptsAChunkAtTheOnlyProviderWithSpace`, which asserted the fault. The history checker now excuses that refusal. `PlacementMovesTest.drainMakesNoChunkDependOnOneProvider` covers drains, and `RebalancingIT` the whole case on real processes.
