# `gc --dry-run` counted no missing piece while 66 were lost

Status: fixed

Found in the power-loss runs (a model), and listed by a review of the journal (a model).

## Cause and fix

`missing_pieces` was the length of the list of new reports, which omits pieces that are already marked unreadable. A returning host is reconciled at once, so the operator's pass nearly always came too late to count anything. It now counts every referenced piece that its host did not list. That costs nothing.

The byte totals of `gc` and `capacity` remain the hosts' own reports, and the manual says so: the metadata has no record of an unreferenced piece to compare them with.

## Test

`GarbageCollectionTest.countsMissingPiecesThatAreAlreadyMarked`, which failed on the old code.
