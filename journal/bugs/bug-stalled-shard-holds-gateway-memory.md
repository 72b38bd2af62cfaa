# A stalled shard held the memory of other shards' requests

Status: fixed

## Symptom

The tester of the S3 fixes (a model) suspected it for completions, and a review of the code (a model) found the other cases. It was shown with a real HTTP gateway whose in-memory shard withheld its answers: listings and uploads of another shard did not finish. It was not run on a cluster.

## Cause

A call to a shard can take 20 s, and four kinds of request held shared memory meanwhile:

- A completion of 128 or more parts kept the page memory of 10,000 parts during its commit.
- A completion or deletion kept its parser's memory, up to 72 times the size of its body.
- An upload asked for its write epoch while it held a buffer and working memory. That needs only a shard without a leader.
- Large listings of one shard could hold all page memory.

## Fix

A completion keeps only its declared parts, and the parser's memory is released after parsing. An upload asks for its epoch before it reserves memory. Page memory is [grouped](bug-downloads-wait-under-overload.md) by shard, and a shard takes at most half of what the others leave, or three quarters for many subscribers.

Asking for the epoch again after the wait for memory was rejected: every queued upload would still hold that memory for 20 s.

## Cost

A chunk's epoch is now leased during its wait for working memory too, which delays the fence of a collection by as much. Below feature level 3, which has no leases, that wait counts toward the 60 s of grace. A long upload still holds one buffer while it commits its earlier chunks.

## Tests

The four tests of waiting for a shard in `OverloadIsolationTest` failed without the fix.
