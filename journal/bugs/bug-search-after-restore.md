# Moved pieces could stay unfound after a restore

Status: fixed

Found through an intermittent failure of `AdoptionIT`, and by a review of the journal (a model). The last correction, 905709d, had no test.

## How it showed

With a real shard whose host events are delayed:

- After a leader change between the detection of an outage and its application, no search followed.
- While the shard stayed one host event behind, as under continuing churn, no search started at all, not even for unavailable chunks.
- A search that adopted nothing, for example because the host did not retain the piece, was not repeated until the chunk changed or the hourly collection ran.

## Cause

The trigger was an edge: a flag in the leader's memory, set from the cluster group's view of the hosts. 905709d made the flag wait until the shard had caught up with every host, and made all other searches wait with it.

## Fix

`PieceSearch` looks only at what the shard has applied, so nothing has to wait and a new leader decides alike. While a chunk is unavailable it also repeats the search, at tripling intervals, which covers causes that nobody has thought of.

Two fixed selections could hide pieces forever: the million healthiest unavailable chunks, which may all be lost, and the first 65,536 candidates of a listing. Both are random samples now.

## Cost

A chunk that is really lost causes about six further searches in its first hour, and then one per `gc_interval_s`. Scans still take at most a fifth of the time.

## Tests

In `PieceAdoptionTest`:

| Test | Before 905709d | At 905709d |
| --- | --- | --- |
| `searchesAfterARestoreOnceTheShardHasAppliedTheOutage`, same leader | Failed | Passed |
| The same, with a leader change | Failed | Failed |
| `searchesAfterARestoreWhileTheShardLagsBehindChurn` | Passed | Failed |
| `searchesAgainWhileAChunkStaysUnavailable` | Not run | Failed |

`selectsEveryUnavailableChunkInSomeSearch` tests a new method. The sampling of a listing's candidates has no test.
