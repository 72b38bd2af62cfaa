# Ten pieces on fewer than ten hosts do not rebuild a chunk

Status: open

Found while [adoption](bug-adoption-skips-recorded-host.md) was corrected (a model).

## How it shows

A host can hold a chunk's recorded piece and, as garbage or trash, an earlier piece with another index. If the chunk is down to nine hosts and one of them has two pieces, ten pieces are reachable, but the chunk stays unavailable. Collection keeps the spare piece.

## Cause

A record names each host once. Health, the host index and its updates per host event all rely on that, and reads and repairs use only recorded pieces.

## What was tried

Nothing was built. Adoption now picks the best piece of each host, which recovers every chunk with ten distinct pieces on ten distinct hosts. For the rest, a repair would have to take unrecorded sources from the leader, or the leader would have to copy the spare piece to another host and adopt it there.

## Test

`PieceAdoptionTest.recoversAChunkFromTwoPiecesOnOneHost` is expected to fail.
