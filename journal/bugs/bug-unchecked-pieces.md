# Unchecked pieces made `status` say safe, and justified releases

Status: fixed

Found by the promise audit and a review of the journal (models).

## How it showed

- Up to 8 hosts, or 5% of them, could return damaged while `status` said `safe`, even if a chunk had 20 pieces only with them.
- A drain or a host low on space released a good piece as soon as a returning host made 30 others live.
- A host that ignored reads counted fully until its third unanswered visit.

## Cause

The limit on unverified hosts assumed that every chunk is above the repair threshold. Releases used recorded health alone. A return also counted as verified before the host was listed, and after a visit with only this node's share of the 9 samples, which can be none.

## Fix

When the least healthy chunk is within reach of the unverified hosts, the shard computes the histogram without them, as `impact` does. Health is unknown if that has a chunk at risk. A return needs a listing, and a whole visit by each node. A host is also unverified after it ignores a read at client priority.

A release carries the mask of the pieces that it must not rely on, and from feature level 3 the replicated rule applies it. So a host that returns between the decision and the commit justifies nothing either. A drain copies a piece that it may not release. `host remove` had the same mistake, and now repeats its check without the unverified hosts.

Rejected: removing such releases from a worker's commit, which would grant the chunk again and again; and verifying the other 30 pieces whole, which reads three times what a repair does. A checked host is therefore one that passed a listing and a sample, like every other host. Nine samples miss 30% damage with probability 4%, and audits continue.

## Cost

`status` says `unknown` more often for some seconds after a return. In that state a status query reads the lists of up to 5% of the hosts under the shard's lock. Drains copy more pieces just after a return or a leader change. The audit of a return reads 9 frames per leading node instead of 9 in all.

## Tests

`UntrustedHostTest`: `reportsOneReturnedHostOnlyIfSafetyDependsOnIt`, `distrustsAHostThatIgnoresReadsBeforeItIsSuspect` and `auditsAReturnWithAWholeVisitAlthoughOtherNodesLeadMostChunks`. `SpaceReclamationTest.releasesNoPieceUntilAReturnedHostIsAuditedAndListed`. All failed on the old code. `ReturnedPiecesTest` covers the replicated rule and the drain, whose test failed without the coordinator's mask. `HostRemovalIT` covers `host remove`, and failed without the second check.

`HostRemovalIT` failed twice under load, because a removal beside a suspect host succeeded. By reading, audits clear that intact host after 24 s, and the command was still retrying; no log confirms it. The test now makes another host suspect every 12 s.
