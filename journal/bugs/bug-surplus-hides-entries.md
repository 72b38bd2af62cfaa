# `health` omitted files with surplus pieces

Status: fixed

Found by the tester of the client record and reports (a model). After 30 of 70 hosts had left and returned, the lists had 0 of 3 subscribers and 0 of 200 files.

## Cause and fix

Cached health counts surplus pieces, and so exceeded the highest `max_health` of 30. It was capped only for display. A limit of `total_pieces` now includes those entries.

## Cost

None.

## Test

`ReturnedPiecesTest.listsFilesAndSubscribersWithSurplusAtFullHealth` failed without the fix.
