# A repair's retry applies to the chunk that reuses its index

Status: fixed

Found by a review of the code (a model).

## How it showed

On a real shard in a unit test: a repair begins, its file is deleted, and a new chunk of equal health takes the index. The leader admitted the retry with the deleted chunk's record. Three checksum mismatches of the deleted chunk made the new one count as unavailable, and took it out of repair. No wrong location could be committed, because the commit compares chunk ids.

## Cause

Retries and the evidence of failed attempts read no record, so the leader identified their chunk by index and health alone.

## Fix

The leader keeps the chunk id of each record that it has read for repair, until the chunk makes progress or is deleted. Retries, returned records and evidence apply only under that id. A claim on a deleted chunk's index is ignored too.

## Cost

A new leader knows no ids, so each failed repair in progress costs one more read after a change of leader. The table holds at most 100,000 chunks per shard.

## Test

`FailedRepairsTest.retryOfADeletedChunkEndsAlthoughItsIndexIsReusedAtEqualHealth` and `failuresOfADeletedChunkDoNotApplyToTheChunkThatReusesItsIndex`. Their steps, adapted to the old interface, failed at 905709d.
