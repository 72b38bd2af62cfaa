# Adoption skipped hosts that the record names, and quarantined hosts

Status: fixed

Found by a review of the code (a model). The tester of the operator's tools (a model) then reproduced it on real processes.

## How it showed

Back up, drain 30 hosts to others and back, let early expiry delete the original pieces, and restore. Each host held another index of the chunk than the restored record named. All 10 chunks stayed at health 6 with over 30 pieces online, and GET answered 503.

## Cause

A record names a host once, and both the adoption and the replicated rule refused a host that was already in it, even if its recorded piece was lost. Three more cases of the same kind left a chunk with 10 pieces on hosts unreadable:

- A quarantined host could not be adopted from. A restore makes quarantines likely, because the restored records name pieces that honest hosts have deleted.
- Host A holds indexes 0 and 1, host B only 0. With 0 recorded on A, B had nothing to add.
- One unanswered read discarded the valid pieces of its whole batch, in every attempt.

## Fix

From feature level 3, an adoption has its own rule. It removes the host's other piece from the record in the same step, unless that is a live piece of a recoverable chunk. On a quarantined host it sets the verified mark. The leader remembers which live indexes of unavailable chunks another host could supply, and exchanges only those, so repeated searches follow an augmenting path. Valid pieces are committed before a failed read fails the attempt.

Exchanging whenever a host has a spare piece was rejected without a run: each exchange starts a search, and the next search would exchange back.

The history checker took the removed piece for a release below 30 pieces. It now accepts exactly this displacement, and `AdoptionTest` shows that it still rejects one of a recoverable chunk's live piece.

## Cost

Up to 25 MB per metadata node while chunks are unavailable. An exchange takes three searches, about 30 s. Ten pieces on fewer than ten hosts [need a copy](bug-two-pieces-on-one-host.md).

## Tests

In `PieceAdoptionTest`: `adoptsAnotherPieceOfAHostWhoseRecordedPieceIsLost`, `adoptsPiecesOfAQuarantinedHostForAnUnavailableChunk`, `exchangesALivePieceThatAnotherHostCanSupply` and `adoptsTheOtherPiecesOfAHostThatFailsOneRead`. All four failed on the old code. `ReturnedPiecesTest` covers the feature level.

The tester's script passed afterwards, but by chance 13 original pieces of each chunk had survived. With a 5% larger file, early expiry deleted nearly all of them, and after the restore the file was readable and its chunks had 29 or 30 pieces (one run each).

On real processes, ten chunks with 9 recorded live pieces and 10 unrecorded ones on full hosts were readable 5 s after those hosts started, with repair paused (one run).
