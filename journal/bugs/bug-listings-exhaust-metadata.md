# Concurrent listings ended metadata nodes

Status: fixed

## Symptom

Found by the tester of the S3 clients (a model). 1,000 concurrent listings of 1,000 objects with 1,900 bytes of user metadata ended two of three nodes with `OutOfMemoryError`, at 512 MiB of heap. 64 listings of open uploads did the same. With the fix, 1,000 concurrent listings of either kind all returned 200, in one run each.

## Cause

Queries had no limit on their number or memory, and ran even after their caller had given up. Pages included attributes that no listing shows. The gateway reserved memory only after it had fetched a page, and its retries carried the load to each new leader.

## Fix

On a metadata node, `QueryLimiter` reserves an upper bound for each query until its response has left the process. That covers files, listings, parts and the larger health queries. Subscribers take turns, and cancelled calls are skipped. Pages omit the unused attributes.

The gateway first asks for 32 entries, and reserves memory before it asks for more. The keys of a DeleteObjects and the parts of a completion stay within the request's reservation until the shard has answered.

## Rejected options and wrong guesses

Reserving before the first call is simpler, but a shard without a leader would then hold the memory of all other shards' listings. For the same reason, a node reserves only after it has confirmed its leadership.

## Cost

A page of more than 32 entries takes a second round trip. Every file look-up has one more thread handoff. Unread listings may hold a 12th of the gateway's budget instead of an eighth.

## Test

`QueryLimiterTest`, `LimitsTest.fetchesLargePagesWithinMemoryAndSmallOnesAtOnce`, `RequestDocumentTest.accountsForKeysUntilShardHasAnswered`, `FileCommandsTest.listsFilesWithoutTheirAttributes` and `UploadCommandsTest.returnsOnlyRequestedPartsAndListedAttributes` failed with the fix disabled.
