# An acknowledged upload could depend on one provider

Status: fixed

It is fixed; [full providers](bug-full-providers-waive-spread.md) were a further case.

Found in the journal by a model that listed the known bugs. It is the rest of [an earlier bug](bug-upload-exceeds-provider-cap.md).

## How it showed

While five of six providers were offline or failed their writes, an upload put all 30 pieces on the sixth and succeeded. If that provider failed before the others returned, the file was lost. On real processes, 5 of 5 such uploads succeeded, and both reads after that failure found no piece.

The tests showed a case that nobody had suspected. Providers that only answered in 3 s got no piece either: each request to them was hedged until the fast provider had all 30.

## Cause

The cap was only a preference, and success depended only on the count of distinct hosts.

## Fix

An upload gives one provider at most 20 pieces, and succeeds only if 10 are confirmed outside every provider. It waits for overdue requests until then, and otherwise gets 503.

Refusing every upload above the cap of 5 was rejected: three of six providers would then stop all backups, although 10 pieces at each survive the loss of two.

The tester of this fix (a model) read that the shard drops the pieces of hosts that restart before the commit, which could undo the spread. From feature level 3 it then rejects the upload. `FileCommandsTest.rejectsChunkThatHostRestartsLeaveDependentOnOneProvider` failed without that.

## Clusters with few providers

With one provider answering, no placement survives its loss, so an upload can only be refused or accept the risk. The first fix refused it only where the registered hosts could meet `max_pieces_per_provider`, by default from six providers, because three tests required that smaller clusters keep accepting backups on their last provider. That left the loss in them.

The rule now applies wherever the registered hosts could survive a provider's loss: from 10 hosts outside the largest provider. Two more gaps were closed with it. Hosts with 5 to 10% free did not count although they accept uploads, so a nearly full cluster had no rule, and neither did hosts that were imported but not yet probed. The gateway, the shard and early expiry share one computation, `ProviderLoss`.

Repair still exceeds the cap without a limit, because another piece never makes a chunk less safe.

## Cost

Uploads stop while fewer than 10 hosts outside the largest provider work, and are as slow as the tenth of them. With two providers, the outage of either stops them.

## Tests

In `UploadSpreadTest`, `rejectsAChunkThatDependsOnOneProvider`, `rejectsSuchAChunkWhileTheFailingHostsCountAsOnline` and `waitsForSlowProviders` failed without the fix. With it, the same uploads got 503 on real processes.

`rejectsAChunkAtOneProviderOfFour` was the expected failure of small clusters. `rejectsAChunkAtOneProviderOfFew` and both `countsProviders...` tests also failed without the second fix. With it, `ProviderSpreadIT` and the unchanged `scenarios/provider-outages.json` passed once; in the latter, which has one provider for 20 s, 48 requests failed.

Tests that required the unsafe upload were replaced. `ProviderSpreadIT` uploads its later files with two of four providers, and requires a refusal with one. `ChunkWriterTest.storesEveryPieceWhileLargeProvidersFailAllWrites` has two healthy providers of 250 hosts instead of one of 500, so the same share of hosts fails. The history checker accepts a failed upload if faults left fewer than 10 writable hosts outside one provider.
