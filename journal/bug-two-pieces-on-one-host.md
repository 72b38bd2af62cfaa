# Ten pieces on fewer than ten hosts did not rebuild a chunk

Status: fixed

Found while [adoption](bug-adoption-skips-recorded-host.md) was corrected (a model).

## How it showed

A host can hold a chunk's recorded piece and, as garbage or trash, an earlier piece with another index. If the chunk is down to nine hosts and one of them has two pieces, ten pieces are reachable, but the chunk stayed unavailable.

## Cause

A record names each host once. Health, the host index and its updates per host event all rely on that, and reads and repairs use only recorded pieces.

## Fix

During a search, the leader reads such a spare piece, verifies it, writes it to a random host that the record does not name, and adopts it there. Letting a repair use unrecorded sources was rejected: the chunk would have to be granted although its health says that it cannot be rebuilt.

## Cost

One piece passes through the leader for each spare piece of an unavailable chunk. The copy ignores the provider cap, which a later move restores. It needs a host with space, as the repair that follows does.

## Test

`PieceAdoptionTest.recoversAChunkFromTwoPiecesOnOneHost`, which failed before the fix, and `copiesNoDamagedSparePiece`.
