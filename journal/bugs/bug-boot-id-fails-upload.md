# Hosts failed uploads by confirming pieces with another boot id

Status: fixed

Found in a run of `scenarios/evaded-audits.json`: 1 of 106 uploads got 503 with 19 live pieces.

## Cause

A shard drops a piece whose boot id is not the host's current one. The upload noticed the difference and avoided that host afterwards, but still counted the piece.

## Fix

Once every piece has a host, a client's upload compares the boot ids with the latest records. It offers each piece that differs to up to two other hosts within the provider cap, and keeps the original if none takes it.

Replacing a piece as soon as it is confirmed was rejected: after a restart of all hosts, such pieces would take the spare hosts from pieces that have none. A single replacement was tried, and often chose another faulty host.

A host can still change its boot id between the end of the transfer and the commit. That costs the chunk one piece, like a host that fails then; it takes 11 such hosts to fail an upload of 30 pieces.

## Cost

After a restart of all hosts, uploads send pieces up to three times until the failure detector has seen the new boot ids.

## Test

`ChunkWriterTest.replacesPiecesConfirmedWithAnUnknownBootId` failed without the fix.
