# A revoked key worked without a bound

Status: fixed

## Symptom

Found by a review of the journal and the documents (a model). A gateway accepted a cached key however old its view was, and a request that had begun could commit at any later time. Both were reproduced on real processes. With the fix and all metadata nodes paused, a real gateway accepted a key 50 s later, and refused it after 62 s. A PUT whose body arrived after a rotation got 403.

## Cause

Nothing measured the age of the cluster view, and the key was checked only when the headers arrived.

## Fix

The view records when its last answered poll was sent. From an age of 60 s, every look-up waits for a refresh, and fails with 503 without one. Every write to a shard checks again that the key belongs to the same subscriber.

## Rejected options and wrong guesses

The time of a poll's answer proves nothing, because the answer may have been delayed. A bound of a few seconds would turn an election in the cluster group into failed requests.

## Cost

A gateway refuses all requests once the cluster group has been unreachable for 60 s, even if a shard still answers. Rotating a key fails the uploads that are running with it; the chunks of a long one stay until its hidden upload expires after a day.

## Test

`ClusterSubscriberDirectoryTest` and `SlowRequestTest.rejectsWriteWhoseKeyWasRevokedBeforeItsBodyArrived` failed with the fix disabled.
