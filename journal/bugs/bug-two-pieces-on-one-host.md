# Ten pieces on fewer than ten hosts did not rebuild a chunk

Status: fixed

Found while [adoption](bug-adoption-skips-recorded-host.md) was corrected (a model).

## How it showed

A host can hold a chunk's recorded piece and, as garbage or trash, an earlier piece with another index. If the chunk is down to nine hosts and one of them has two pieces, ten pieces are reachable, but the chunk stayed unavailable.

## Cause

A record names each host once. Health, the host index and its updates per host event all rely on that, and reads and repairs use only recorded pieces.

## Fix

During a search, the leader verifies such a second piece, and remembers it. The chunk then counts as readable, like one whose offline hosts still answer, and its repair gets a record that names the host twice. That record is never stored.

The first fix copied the piece through the leader to a random host, and adopted it there. That was a second write path, with its own placement that ignored the caps. Its reason, that an unavailable chunk cannot be granted, was wrong.

## Cost

The leader reads each second piece of an unavailable chunk once per search. After a failed repair or a change of leader, the chunk waits for the next search.

## Tests

`PieceAdoptionTest.repairsAChunkFromTwoPiecesOnOneHost` and `offersRepairNoDamagedSecondPiece`, and `SecondPieceRepairTest`.
