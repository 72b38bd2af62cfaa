# Compaction deleted intact pieces after a temporary read error

Status: fixed

Found by a review of the code (a model).

## How it showed

Two cases, both reproduced with the production store on a disk that returns errors for one range. Neither was run on a host process.

1. A start could not read a range that no index block covered. The error ended, and other pieces of the segment were deleted. Compaction then deleted the segment, with the piece in that range.
2. A compaction failed, because writes did. Ten minutes later, the next attempt could not read one piece, and deleted it at once.

## Cause

The first kind of piece is not in the index, and compaction deleted a segment once the index had no reference to it. The unreadable bytes only lowered the segment's share of garbage. In the second case, the time of the segment's last failure of any kind stood in for the time since which the piece had been unreadable.

## Fix

A segment with a range that the start could not read has no garbage, and is never compacted. The next start scans the range again. The time of the first read error is kept for each piece, and a successful read clears it.

Scanning the range again while serving was rejected: it would install old records beside newer states, which only recovery is built for.

## Cost

A permanently bad sector in a range without an index block keeps up to 256 MiB from being freed.

## Tests

`DiskFaultTest.keepsASegmentWithGarbageAndARangeThatTheStartCouldNotRead` and `keepsAPieceThatIsFirstUnreadableInTheSecondCompactionAttempt`. Each lost its piece without the fix.
