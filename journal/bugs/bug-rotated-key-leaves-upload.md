# A long PUT that fails on a rotated key leaves its upload open

Status: fixed

Found by the tester of the gateway's fixes (a model), from the code. The fix for revoked keys had introduced it.

## Cause and fix

A long PUT commits its chunks to a hidden upload. After a key rotation, `Bucket` rejected every write of that request, including the abort of that upload, so its pieces stayed for a day. An abort now skips the second key check. A client's own abort has no body with which to delay it, and is authenticated as before.

## Test

`KeyRotationUploadTest.abortsTheHiddenUploadOfTheFailedPut`. Without the fix, the shard received no `AbortUpload`, and 1 upload stayed open.
