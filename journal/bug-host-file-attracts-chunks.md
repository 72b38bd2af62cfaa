# One machine could attract whole chunks through its own host list

Status: open where a machine has many addresses (expected failure `MultiAddressPlacementTest`), and otherwise fixed

Found by a review of the code (a model).

## How it showed

A host writes the `hosts.csv` that the operator imports. A machine that listed many identities, each with another provider and a huge capacity, got almost every piece.

On real processes of 905709d, 100 hosts of 20 MiB and one process with 30 hosts of 20,000 MiB and 30 provider labels took 40 uploads. After that process was killed, the first 10 reads all failed, the last with "6 were read". With the fix, all 40 files were read. All hosts had one address, so this shows the weight bound alone.

## Cause

Placement weighted hosts by their free space, bounded only by the capacity in that file, and spread pieces only by the providers in that file. Invented providers also lowered the attainable cap, which kept pieces away from the real ones.

## Fix

A host's weight is at most twice the median free space. The hosts of one address get at most as many pieces as a chunk can lose and stay safe, 10 by default, or the lowest attainable number. That cap precedes the provider cap, also for moves. It has no effect if each address has one provider, or if all hosts share one address, as in a local cluster.

Bounding the capacity instead of the free space was rejected: an "empty" host of ordinary capacity would still outweigh hosts that are 90% full ten times. A factor of 4 was rejected by calculation: 30 such identities among 130 would hold over 20 pieces of about one chunk in 200.

A machine with many addresses still counts as many machines. Only the operator can know that, and only the weight bound applies.

## Cost

Large or empty hosts fill at most twice as fast as the median host, so small hosts become full earlier. No capacity is lost.

## Tests

`PlacementTest.boundsTheWeightOfHostsThatClaimAHugeCapacity` and `boundsThePiecesAtOneAddressWhateverItsHostsClaim` failed without the fix.
