# A copy onto its own key reverted an acknowledged write

Status: fixed

## Symptom

Found by the tester of the S3 clients (a model). While CopyObject rewrote a 16 MiB object onto itself, another client's PUT or DELETE was acknowledged. Afterwards GET returned the old bytes, in 6 of 6 trials and without any fault. With the fix, the same script reverted 0 of 6.

## Cause

The copy committed what it had read under only the request's own condition. Two more commits checked less than they had read. An update of the metadata compared the version, which such an update retains. A completion compared the parts' MD5, but stored a checksum derived from their other checksums.

## Fix

A write that derives from the file under its own key sends that file's whole description, and the shard commits only if it is unchanged. A completion also compares each part's checksums. Both need feature level 3. Below it, the copy is conditional on the source's ETag, which protects the bytes but not concurrently replaced metadata.

## Rejected options and wrong guesses

Comparing versions looked sufficient, but a copy could then still revert an acknowledged change of metadata. Copies between different keys and part copies need no check: they read one key and write another, or a part that only a later completion makes visible. A repeated completion writes nothing. Retried commands have [their own entry](bug-duplicate-after-eviction.md).

## Cost

A copy that loses the race gets 503, or `NoSuchKey` after a deletion, and the client must repeat it.

## Test

`SelfCopyTest`, `FileCommandsTest.rejectsWritesDerivedFromFileThatHasChanged` and `UploadCommandsTest.rejectsCompletionWithPartThatWasReplacedUnderEqualEtag` failed with the fix disabled.
