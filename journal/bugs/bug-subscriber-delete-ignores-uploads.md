# Deleting a subscriber ignored its open uploads

Status: fixed

## Symptom

Found by a review of the code (a model). On real processes, `subscriber delete` succeeded although the bucket had an open multipart upload. By reading, uploads could also begin and grow afterwards. With the fix, the real command refused and named the upload, and succeeded after it was aborted.

## Cause

The shard looked only for saved files when it closed a subscriber, and consulted the mark only when it saved one.

## Fix

From feature level 3, closing fails while a multipart upload is open, and a closed subscriber can neither begin an upload nor add chunks. A PUT that is still running does not prevent the deletion; it fails, and nothing of it was acknowledged.

## Rejected options and wrong guesses

Discarding the uploads would destroy acknowledged parts without asking.

## Cost

The operator must have the uploads aborted first, with a rotated key if the old one is lost.

## Test

`UploadCommandsTest.closesSubscriberOnlyWithoutMultipartUploadsAndThenStoresNothing` failed with the fix disabled. `FileCommandsTest.closesOnlyEmptySubscriberWhichThenSavesNoFile` now uses the upload of a long PUT, since a multipart upload prevents the closing.
