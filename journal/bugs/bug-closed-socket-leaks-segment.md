# A slice for a closed socket kept its segment open

Status: fixed

Found by an error in the log of the host tests.

## Cause

A channel closes before its streams learn of it. A slice that was granted in between set `TCP_CORK` on the closed socket, which throws. The slice's file region was then never released, so its segment stayed open, and kept its disk space after compaction until the host restarted. No data was affected.

## Fix

The option is set only on an open channel. The failed write releases the region.

## Test

`FrameWriterTest.releasesARegionThatIsWrittenToAClosedSocket` fails without the fix.
