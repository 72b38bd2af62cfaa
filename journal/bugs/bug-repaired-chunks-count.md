# `repaired_chunks` counts some repairs twice

Status: fixed

A review of the journal (a model) suspected the opposite: that the count omits a repair which returning hosts end after its first stage. It does, and that is its definition: such a repair is never completed, and `repair_commits` counts its stage. A test now pins both numbers. The double count was found while checking this.

## Cause

Every commit that ended above the threshold counted as a completed repair. A repair commits twice above it when its confirmed pieces are committed before slow ones, or when it was granted twice.

## Fix

From feature level 3, a commit to a chunk that was already above the threshold counts only in `repair_commits`, unless the chunk drains or the commit moves a live piece. Older log entries replay as before.

## Cost

A repair whose hosts return during its transfer, and bring the chunk above the threshold, no longer counts as completed.

## Test

`RepairedChunksTest.commitAfterTheCompletingOneIsNoFurtherRepair` counted 2 at 905709d.
