# A write whose fsync failed could replace a confirmed piece

Status: fixed

Found by a developer (a model), while adding failed syncs to the store's power-loss test.

## How it showed

A confirmed piece is written again, as by an adoption or a retry, and that fsync fails. The host restarts before its next write. After a power loss, it lists the piece but serves other bytes. This ran on the production store above a model of the page cache, and not on a failing disk. Readers authenticate pieces, so the effect is one silently lost piece.

## Cause

After a failed fsync, Linux keeps the pages and marks them clean. The log removed the failed batch only before the next one. A start in between verified the record in the cache, synced nothing, and let it replace the durable record.

## Fix

The log truncates a batch as soon as its sync fails, before it answers.

That first fix left the record after a kill before the truncation, or a truncation that failed too. A start therefore writes each scanned record that replaces another one again, with the same bytes, and syncs it. If that write fails as well, audits and reads find the piece like any other damage on a host.

## Cost

One more truncation and sync after a failed sync. A start rewrites the replacing records that no index block covers.

## Tests

`StorePowerLossTest.keepsPieceWhoseOverwriteFailedToSyncBeforeRestart`, and `keepsEveryAcknowledgedPieceAfterFailedSyncs` with both seeds, failed without the fix. The first also failed with only the truncation, when that fails.
