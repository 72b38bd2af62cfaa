# Adoption replaced an intact piece after checking one frame of its copy

Status: fixed

Found by a review of the code (a model).

## How it showed

A piece is recorded on an offline host, and another host has an older copy with one damaged frame. A recoverable chunk adopted the copy, counted it as live and forgot the intact piece, which collection could then delete. It was reproduced with a real shard and real hosts in one process.

## Cause and fix

To save traffic, recoverable chunks verified one random frame, which misses one damaged frame of 13 about 12 times in 13. Every adoption now reads the whole piece. Doing so only where a location is erased would still have overstated health.

## Cost

Adoption for recoverable chunks reads up to 13 times the bytes, through the shard's leader at maintenance priority. That is still a tenth of what a repair downloads. A host with much to adopt needs several attempts of 2 minutes.

## Test

`PieceAdoptionTest.keepsTheLocationOfAnIntactPieceIfOneFrameOfItsCopyIsDamaged`, which failed on the old code.
