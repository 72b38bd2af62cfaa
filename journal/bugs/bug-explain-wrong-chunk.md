# `explain` says "healthy" or "does not exist" for paths that wait for repair

Status: fixed

Found by the tester of the operator's tools (a model), with repair paused.

## Symptom and cause

- A file with pieces on a draining host was `healthy`. `explain` fetched only its least healthy chunk, and looked for a draining host there.
- A directory listed an open upload at health 18, and `health` or `explain` of that path gave 404, or the health 30 of the key's saved version. A path resolved only to saved files.

## Fix

The shard names the file's least healthy chunk that needs repair, by the rule that the scheduler uses, and `explain` no longer has a rule of its own. A path resolves to its key's least healthy open upload if that is worse than the saved file, and the result says so.

## Cost

One more range read per query.

## Test

`HealthQueriesTest.describesOpenUploadThatIsLessHealthyThanSavedFile` and `namesChunkOnDrainingHostAmongEquallyHealthyOnes`. Both fail with the previous look-ups.
