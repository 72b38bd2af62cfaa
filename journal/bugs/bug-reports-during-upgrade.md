# During an upgrade, `explain` called a draining file healthy

Status: fixed

Found by a review of the code (a model). The fixes of [`explain`](bug-explain-wrong-chunk.md) and [the read counts](bug-status-reads-fall.md) caused it.

## Cause

Both fixes read new fields, which a shard leader of 905709d does not send. `explain` took the absent chunk index for "no chunk waits", so it never said `queued`, `started` or `blocked` either, and `status` had no read counts.

## Fix

Without that index, `explain` asks the scheduler about the file's least healthy chunk. Below feature level 3 it says `unknown` instead of `healthy` while any host drains, and `status` reports the leaders' own read counts.

The same review found that `repair exclude-shard` and `include-shard` recorded an action when nothing changed. They no longer do; that has no test.

## Cost

`unknown` also covers files that have no piece on a draining host, until the upgrade ends.

## Test

`FeatureLevel2QueriesTest`, against services that send only the earlier fields. Both of its tests failed without the fix.
