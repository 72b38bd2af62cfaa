# Collection's fence rejects slow repairs

Status: fixed

Found by a developer (a model) in the history of `slow-hosts-4002.json`: repairs took up to 120 s, 13 of 38 ended without a commit, and reconciliation later adopted pieces that they had stored. That the fence caused those rejections is inferred; the history does not record the reason.

## Cause

A repair writes with the epoch of its beginning, and a collection pass fences that epoch 60 s after it has started a new one. A shard that is low on space fences about once a minute, so a repair that needs over two minutes could never commit. Each rejection also wastes two metadata reads.

## Fix

A worker leases the epoch of every repair that is older than 10 s, as gateways do for uploads.

## Cost

A slow repair postpones collection in its shard until it ends, and for up to 20 s more.

## Test

`WorkerTest.slowTransferLeasesItsEpochUntilItsRepairEnds`. It failed with the lease removed from `RepairClaims`.
