# An overwrite aborted a long download

Status: fixed

## Symptom

Found by a review of the journal and the documents (a model). A download survived an overwrite or deletion only for the chunks whose records it had: 16,384, or 32 when memory was short. The changelog promised 120 GiB.

## Cause

The records competed with listings for spare memory, and the shard drops those of an old version at once.

## Fix

A download fetches all its records before its first byte, and keeps them in an unnamed temporary file. Only if that space or the disk is full does it fetch the rest later, and then still aborts rather than mix versions.

## Rejected options and wrong guesses

Pinning the version on the shard needs a replicated command, and would keep deleted chunks under repair for as long as a client likes.

## Cost

The first byte of a very large object waits for one call per 1,024 chunks. Gateways use up to `gateway_memory_mib` of temporary disk space.

## Test

`DownloadTest.finishesOverwrittenFileAndFetchesEachRecordOnce`, now with 20,000 chunks, failed with the old limit restored. Two tests asserted the old limit. `FailureHandlingTest.abortsConnectionInsteadOfMixingVersions` now fills the temporary space instead. `LimitsTest.boundsChunkRecordsOfConcurrentDownloads` now asserts that one large page is fetched at a time and that no record stays in reserved memory, and overwrites every file.
