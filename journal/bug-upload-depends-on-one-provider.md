# An acknowledged upload could depend on one provider

Status: open for clusters that can never meet their provider cap (expected failure `UploadSpreadTest.rejectsAChunkAtOneProviderOfFour`), and otherwise fixed

Found in the journal by a model that listed the known bugs. It is the rest of [an earlier bug](bug-upload-exceeds-provider-cap.md).

## How it showed

While five of six providers were offline or failed their writes, an upload put all 30 pieces on the sixth and succeeded. If that provider failed before the others returned, the file was lost. On real processes, 5 of 5 such uploads succeeded, and both reads after that failure found no piece.

The tests showed a case that nobody had suspected. Providers that only answered in 3 s got no piece either: each request to them was hedged until the fast provider had all 30.

## Cause

The cap was only a preference, and success depended only on the count of distinct hosts.

## Fix

An upload gives one provider at most 20 pieces, and succeeds only if 10 are confirmed outside every provider that exceeds the cap. It waits for overdue requests until then, and otherwise gets 503.

Refusing every upload above the cap of 5 was rejected: three of six providers would then stop all backups, although 10 pieces at each survive the loss of two.

The tester of this fix (a model) read that the shard drops the pieces of hosts that restart before the commit, which could undo the spread. From feature level 3 it then rejects the upload. `FileCommandsTest.rejectsChunkThatHostRestartsLeaveDependentOnOneProvider` failed without that.

## What remains

With one provider answering, no placement survives its loss, so an upload can only be refused or accept the risk. It is refused where the registered hosts could meet `max_pieces_per_provider`, by default from six providers. Applying the rule from three was rejected: `ProviderSpreadIT`, `scenarios/provider-outages.json` and [another fix](bug-failing-provider-fails-uploads.md) require that clusters of two to five providers keep accepting backups on their last one. Such a chunk is moved once the others answer. An operator who sets the cap to the attainable one gets the refusal.

Repair still exceeds the cap without a limit, because another piece never makes a chunk less safe.

## Cost

Uploads stop while fewer than 10 hosts outside the largest provider work, and are as slow as the tenth of them.

## Tests

In `UploadSpreadTest`, `rejectsAChunkThatDependsOnOneProvider`, `rejectsSuchAChunkWhileTheFailingHostsCountAsOnline` and `waitsForSlowProviders` failed without the fix. With it, the same uploads got 503 on real processes.
