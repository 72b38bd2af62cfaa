# The cap per address forced 15 pieces onto one provider

Status: fixed

Found by a tester of the fixes (a model), on real processes. The [cap per address](bug-host-file-attracts-chunks.md) introduced it; it was never released.

## How it showed

A local cluster with 20 providers on one address got 15 more hosts of one provider on a second address. Every new chunk had 15 pieces at that provider, and stayed misplaced.

## Cause

The attainable cap per address ignored the provider cap. Two addresses gave 15, which no placement with 5 per provider could meet. The address cap won, and moves, which need both, were refused.

## Fix

An address counts only for the pieces that its providers may take. The example now has an address cap of 25, and 5 pieces at the new provider.

The caps can still conflict if several providers share one address while the other addresses belong to few providers. That is how a machine with invented labels looks, so the address cap still wins there, and those chunks stay misplaced until the labels are corrected.

## Cost

In a cluster with only one other machine, a machine with invented labels can get 25 pieces instead of 15.

## Test

`PlacementTest.keepsProviderCapAtASecondAddressWhenManyProvidersShareTheFirst` failed without the fix. The tester's script then found 5 pieces at the new provider in all 5 chunks, and none misplaced.
