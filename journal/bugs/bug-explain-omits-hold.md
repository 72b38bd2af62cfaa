# `explain` omitted the alert that held a queued chunk

Status: fixed

Found by the tester of the client record and reports (a model). One chunk without a target held 31 queued ones, which were only said to start after less healthy chunks.

## Cause and fix

Only the answer for a chunk outside the queue listed the active alerts. Both do now.

## Cost

None.

## Test

`FeatureLevel2QueriesTest.explainNamesActiveAlertsForQueuedChunk` failed without the fix.
