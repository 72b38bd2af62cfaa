# Uploads failed a minute after a partition had ended

Status: fixed

It is fixed, for the probable cause.

## Symptom

Found by the checker, in a run of `slow-hosts-4005`. Two uploads with 16 confirmed pieces failed 66 and 75 s after a partition of their gateway.

## Cause

This cause was found by reading, and reproduced with hosts in memory; the original run's history was not examined. During a partition, a piece uses up its five requests at once. Requests that survive the partition take another minute on slow links. The upload awaited them, and then failed without asking any other host again.

## Fix

Before a client's upload fails, its unreachable hosts become eligible again, and each missing piece gets four more requests. That needs a confirmation from at least 3 s after the requests ran out, so the rounds are bounded, and an upload on fast links still fails at once.

In one rerun of the scenario, no upload failed for too few pieces. None did in one run without the fix either, so those runs do not confirm the cause. Five uploads reached their client's timeout of 300 s on the overloaded links, and one without the fix; the medians were 69 and 68 s.

## Cost

If the hosts stay unreachable, a slow upload gets its 503 later by that round of requests.

## Test

`PieceOperationTest.slowUploadTriesUnreachableHostsAgainBeforeItFails` failed without the fix.
