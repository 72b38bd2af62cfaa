# A write error at the end of a segment stopped all writes of a host process

Status: fixed

Found by a review of the code (a model).

## How it showed

With one segment file unwritable and the rest of the disk intact, every write of the production store failed. It was not run on a host process.

## Cause

After a failed batch, the log truncated the segment and wrote at the same offset again. If the truncation or its sync failed, the log could not even start a new segment.

## Fix

The batch after a failed one starts a new segment. The truncation may fail, because the index records the sealed length. A segment that only a failed batch has used is deleted, so a disk that fails every write does not collect files.

## Cost

One short segment for each episode of errors.

## Tests

`DiskFaultTest.continuesInANewSegmentAfterAWriteError` failed without the fix. `keepsNoSegmentForEachFailedBatch` guards the fix's own risk, and passes on the old code too.
