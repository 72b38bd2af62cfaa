# Uploads failed during an outage although enough hosts were writable

Status: fixed

Found by a scenario with continuous uploads over slow links, in which 38 of 100 hosts vanish (a model). It violated `write_availability`.

## Cause

An upload counted every piece that a host had confirmed, but the shard counts live ones. On slow links the first piece is confirmed long before the last, and an outage in between left fewer than 20. Later steps have the same window: a stored chunk waits up to 5 s for its commit, and a completion checks every chunk of its upload again.

## Fix

While a chunk's pieces are in memory, a piece whose host goes offline is sent to another host.

After that, repair replaces them. From feature level 4 the shard records a chunk of an open upload with 10 live pieces, and rejects a completion with `TooFewLivePieces` until every chunk has 20. The gateway repeats the completion for up to 5 minutes. A short PUT that is rejected in this way becomes a hidden upload. The wait holds no chunk memory; a copy releases its buffers first.

These options were compared by reading.

| Option | Why not |
| --- | --- |
| Keep the plaintext until the commit | Memory would wait for the shard and for slow clients. It cannot help a completion, whose parts are hours old. |
| Read the chunk back, and write a new one | A second repair path, with three times the traffic, during an outage. A completion would still need the first. |
| Accept the file, because 20 hosts once confirmed it | It would be at risk when it is acknowledged. |

## Cost

A waiting write is as slow as the repair of its worst chunk, which gets no priority over less healthy ones. A PUT cannot send keep-alives, so its client may time out and retry. UploadPart can succeed with fewer than 20 live pieces; the file is not saved until it has them. A chunk with fewer than 10 still fails its write.

## Runs and tests

With both fixes, `uploads-during-outage.json` and `skewed-links.json` each passed once on a shared machine, without a failed request. The slowest 1% of uploads took 42 s and 6 s. The failing runs were not repeated, and the two fixes were not run separately.

`UploadSpreadTest.replacesConfirmedPiecesWhoseHostsGoOfflineDuringTheUpload`, `OutageDuringWriteTest` and `UploadCommandsTest.recordsADegradedChunkButDoesNotCompleteIt` failed without their fixes. `UploadDuringOutageIT` completes a multipart upload on real processes.
