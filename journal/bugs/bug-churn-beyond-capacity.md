# Chunks are lost when churn exceeds the capacity for repair

Status: open

One avoidable cause is fixed, and others may remain. Found by a developer (a model); the runs are in [sustained operation](../sustained-operation.md). With 2.8 of 200 hosts failing for good each second, two cores completed 350 to 1,000 of the 4,400 repairs per second that were needed, and chunks were lost.

## Method

A variant of `LinkSimulation` ran the production scheduler, shards, workers and transfers for 300 s under that churn: 1.4 of 100 hosts fail each second, and are detected after 3 s. Two workers of 400 Mbit/s can move 129 pieces per second each way. The reference is a model that repairs worst first at that rate, without latency or waste.

## What was avoidable

**Throughput fell once chunks were being lost,** to 92 to 109 stored pieces per second. A chunk that lost its tenth piece during its repair still downloaded the other nine, ahead of every other chunk. Its request to the dead host, having received keepalive bytes, ended only after 12 s. Up to 43% of the attempts were such.

Now a request to an offline host ends after 4 s without a byte, and the download ends when such hosts leave fewer than ten sources. [More repairs also stop at safety](bug-read-bound-under-faults.md#cost).

| Chunks | Lost before | Lost after | Reference, three seeds |
| --- | --- | --- | --- |
| 700, seeds 1 and 2 | 348; 274 | 130; 118 | 211 to 286 |
| 1,400 | 1,003 | 1,003 | 904 to 979 |

While chunks were being lost with seed 1 and 700 chunks, workers now stored 103 to 124 pieces per second. With 1,400 the rate still fell to 84, because most chunks that begin at ten pieces have lost another that is not yet detected. Each figure is one run, and a changed build draws other failures, so the differences are approximate. The reference is no optimum: it places pieces uniformly, and always or never stops at 22.

Wrong guesses:

- **Holds and discarded queues.** No sample had a blocked chunk, and over 70 repairs ran in every sample with losses.
- **Too many repairs in progress.** A third as many shortened a repair from 14 to 5 s, but 266 and 298 of 700 chunks were lost within 210 s. That change was dropped.
- **Stopping at safety wastes downloads.** Here uploads are the limit: the reference lost 211 to 238 with it, and 244 to 286 without.

## On real processes

One scenario ran that churn for 200 s after the fix, with 700 chunks of 32 KiB pieces and two workers of 17 Mbit/s, at a load average of about 55. **It lost 350 chunks, more than the simulation or the reference.** It kept `priority_order`, made 2.3 reads per repair, and stored 84 to 112 pieces per second once chunks were at risk. A third of its traffic was wasted, protocol overhead included, and 331 of 1,599 grants failed; the causes of that difference were not separated. One granted chunk had no commit for 74 s, which violated `no_stall`; it probably waited behind worse chunks on its worker's link.

That scenario was not run without the fix, and the original one on two cores was not repeated.

## What no fix can change

A chunk that is kept above ten pieces loses more than 0.14 of them per second under this churn, so 129 pieces per second sustain fewer than 930 chunks in any order. Far beyond capacity, worst first keeps fewer than that, because all chunks sink to ten pieces together. Abandoning the worst chunks would save more, but `priority_order` forbids it.

In the remaining test, about 930 of 1,000 chunks need a repair within 60 s to survive, and its four slots of 0.5 s finish at most about 480.

## Cost

A repair whose offline host pauses for 4 s and then answers again is repeated.

## Test

`ChunkRepairerTest.stopsDownloadingOnceAnIndispensableSourceIsOfflineAndSilent` failed without the fix. `MovesUnderChurnTest.noChunkIsLostWhileHostsFailFasterThanRepairsFinish` is expected to fail.
