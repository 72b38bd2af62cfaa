# Early expiry can delete pieces that a running download names

Status: open

Found by a tester (a model), by reading. A unit test confirms the deletion; no download was seen to fail.

## Cause

A host that is low on space deletes replaced pieces at once, whatever the age of running downloads. If a download's file is also overwritten or deleted, it has only its old record. It ends with an error if fewer than 10 of those pieces remain. [Reducing a deleted chunk's redundancy](bug-early-expiry.md) can have the same effect. No saved file is lost.

## Why it is open

Keeping replaced pieces for the oldest download is a small change, and was not made. One subscriber's slow download would then keep all replaced and surplus pieces of a shard, and chunks at risk would wait for that space. Downloads would have to name their chunks to the shard instead.

## Test

`SpaceReclamationTest.keepsAReplacedPieceOfARunningDownload` is expected to fail.
