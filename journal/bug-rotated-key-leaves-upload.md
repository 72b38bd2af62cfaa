# A long PUT that fails on a rotated key leaves its upload open

Status: open

Found by reading the gateway's code (a model).

## Cause

A long PUT commits its chunks to a hidden upload. After a key rotation, `Bucket` rejects every write of that request, including the abort of that upload. The pieces stay until the upload expires after a day. No fix was attempted.

## Test

`KeyRotationUploadTest.abortsTheHiddenUploadOfTheFailedPut` is expected to fail. Without the annotation, the PUT got `InvalidAccessKeyId`, the shard received no `AbortUpload`, and 1 upload stayed open.
