# One machine could attract whole chunks through its own host list

Status: fixed

Found by a review of the code (a model).

## How it showed

A host writes the `hosts.csv` that the operator imports. A machine that listed many identities, each with another provider and a huge capacity, got almost every piece.

On real processes of 905709d, 100 hosts of 20 MiB and one process with 30 hosts of 20,000 MiB and 30 provider labels took 40 uploads. After that process was killed, the first 10 reads all failed, the last with "6 were read". With the fix, all 40 files were read. All hosts had one address, so this shows the weight bound alone.

## Cause

Placement weighted hosts by their free space, bounded only by the capacity in that file, and spread pieces only by the providers in that file. Invented providers also lowered the attainable cap, which kept pieces away from the real ones.

## Fix

A host's weight is at most twice the median free space. The hosts of one address get at most as many pieces as a chunk can lose and stay safe, 10 by default, or the lowest attainable number. That cap precedes the provider cap, also for moves. It has no effect if each address has one provider, or if all hosts share one address, as in a local cluster.

Bounding the capacity instead of the free space was rejected: an "empty" host of ordinary capacity would still outweigh hosts that are 90% full ten times. A factor of 4 was rejected by calculation: 30 such identities among 130 would hold over 20 pieces of about one chunk in 200.

Addresses are cheap: a machine with 1,000 of them in its IPv6 prefix still got 28 of 30 pieces. A /64 prefix now counts as one address. But no rule can group host names or unrelated addresses, so the cause is also removed where it enters. A host process writes one provider, and `host import` refuses a file with several, unless it changes no label or the operator passes `--trust-providers`. One file thus gets one provider's share.

Giving all rows of such a file one provider was rejected: it would silently merge the real providers of a concatenated list, and end their spread.

## Cost

Large or empty hosts fill at most twice as fast as the median host, so small hosts become full earlier. No capacity is lost. Scripts that import concatenated lists need the new option, and labels that were imported earlier are not checked again.

## Tests

`PlacementTest.boundsTheWeightOfHostsThatClaimAHugeCapacity` and `boundsThePiecesAtOneAddressWhateverItsHostsClaim` failed without the fix, and so did `MultiAddressPlacementTest`. `HostRemovalIT` covers the import. On real processes, a list of one machine with 30 labels was imported without that check, and refused with it.
