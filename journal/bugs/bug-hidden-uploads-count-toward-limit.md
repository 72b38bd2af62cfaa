# Uploads that clients cannot abort counted toward their limit

Status: fixed

## Symptom

Found by a review of the code (a model). A gateway that dies during a long PUT leaves a hidden upload. It counted toward the 10,000 open uploads until it expired, which is after one idle day and not seven, as first reported. Conversely, 10,000 multipart uploads made every long PUT fail.

## Cause

Both kinds of upload shared one counter.

## Fix

From feature level 3, the shard marks the upload of a single PUT as exempt, and counts it neither when it opens nor when it closes. Older uploads stay counted until they end.

## Rejected options and wrong guesses

A shorter expiry would fail slow uploads, which touch their upload only once per chunk.

## Cost

Hidden uploads are bounded only by the gateways' request limits and the expiry.

## Test

`UploadCommandsTest.doesNotCountUploadsOfSinglePuts` failed with the fix disabled.
