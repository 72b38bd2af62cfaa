# `bench scheduler` fails its own verification

Status: fixed

With default options it counted 1,875 more repairs than its backlog fell by.

## Cause

Repairs and their count were both right. The benchmark's synthetic transfers chose hosts without regard to their 20 providers, so some chunks ended above `max_pieces_per_provider`. Each of those then needed a move. Moves start after every other repair, count as repairs, and show in no health histogram, so the last sample included the first ones.

## Fix

The synthetic transfers keep to the cap, as production placement does. The verification is unchanged, and a default run now counts exactly 2,000,000 repairs of 2,000,000 chunks. The cause was inferred from the code; the failing run was not repeated.

## Test

`RandomPlacementTest.uploadAndRepairKeepEveryChunkWithinTheProviderCap`.
