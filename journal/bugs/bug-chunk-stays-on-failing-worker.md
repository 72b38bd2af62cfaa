# The worst chunk stays on a worker that cannot reach its hosts

Status: fixed

The fix below is superseded by [repair leases](../repair-leases.md).

Found by a review of the journal (a model); [repair retries](../repair-retries.md) listed it under "What remains".

## How it showed

In the simulation, a healthy worker joined one, two or five isolated ones after two minutes, and never got the chunk.

## Cause

A move to another worker cost a metadata read, so each chunk had one move until the next host event or two commits. With one isolated worker, the move was spent on that same worker.

## Fix

A move now costs no read, and so needs no limit. The worker returns the record with its result, the scheduler attaches it to the chunk's next grant, and the shard admits it if the chunk's id and health are unchanged. This is the retry with a held record that already existed, across workers. The leader keeps no record and serves none from memory; any record that it fetches still counts.

A repair that fails 8 s or more after it began returns to the scheduler if there is another worker. The scheduler prefers the worker whose last such return is oldest, so the chunk reaches every worker in turn. For up to 10 s it gives the returning worker nothing but worse chunks while another could take this one.

The move budget is removed, and so are the leader's probes that decided whether to spend it. A returning worker no longer enters the failing state, because a bad chunk would have put every worker into it.

## Cost

The scheduler holds up to 10,000 records, about 4 MB. While old and new builds are mixed, a move can cost a read, and an old worker keeps its failing chunks under a new leader until it is upgraded.

## Test

`FailingTransfersTest.chunkLeavesEveryWorkerThatCannotReachTheHosts` failed at 905709d in all three cases. The two tests of the move budget are removed with it. `repairsMoveToAWorkerThatReachesTheHosts` required more than 2 and at most 3.5 reads per repair, and now requires exactly 2.
