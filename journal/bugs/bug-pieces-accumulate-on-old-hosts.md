# A chunk's pieces accumulated on the oldest hosts

Status: fixed

Found by [`bench turnover`](../sustained-operation.md), which lost a chunk with 17 of its 26 pieces on the 20 oldest of 120 hosts. The benchmark's step was then cut to 15 hosts.

## Cause

Each repair drew its targets without regard to where the chunk's other pieces were. A host had one chance per repair, so the oldest sixth of the hosts held 7 to 8 pieces on average instead of 5, without an upper bound.

## Fix

Placement divides the hosts into six ranges of host ids with equal weight, and prefers the ranges that hold fewer than 8 pieces of the chunk. The cluster issues the ids, so a host cannot choose its group. A chunk above the default threshold stays safe without 8 pieces.

Two other options were rejected by reasoning. Weighting hosts by how little they store would put most of each new chunk on the newest hosts, and hosts state that number themselves. A cap of 5 would send all repair traffic to the newest sixth.

The cap is a preference. It yields when no responsive candidate is within it, and a range of hosts that spans two groups can hold more.

## Cost

Up to half of the candidates for a chunk's last pieces come second, whatever their speed. Older hosts still hold more pieces on average.

## Test

`PlacementTurnoverTest` repeats the benchmark's original steps with the production placement, for 1,000 chunks and three turnovers. Without the fix, one step took up to 15 pieces of a chunk with sampled hosts, and 17 with ranked ones. With it, at most 8.
