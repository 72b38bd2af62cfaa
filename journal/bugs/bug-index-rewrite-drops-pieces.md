# An index rewrite erased the pieces that a start could not read

Status: fixed

Found by the tester of hosts and maintenance (a model). A host process started during 4 s of read errors. Later uploads and deletions made an index rewrite due. The next start deleted an intact segment, with 600 of 600 confirmed pieces.

## Cause

The start skipped the unreadable blocks, and could not scan their segment either. The rewrite could read those blocks again, found none of their pieces in memory, and copied them as empty. They still covered their ranges, so no later start scanned those.

## Fix

The journal remembers which bytes it did not replay, and the rewrite drops those blocks. The next start scans their ranges.

Dropping every block of a partly recovered segment was rejected: with one permanently bad sector, each rewrite would forget the states of all its pieces.

## Cost

None. Such pieces stay unavailable until the host restarts.

## Test

`DiskFaultTest.indexCompactionLosesNoPieceThatTheStartCouldNotRead` failed without the fix. Another tester (a model) reran the case, and lost no file.
