# Reads of saved files wait for minutes under overload

Status: fixed

It is fixed; [admission](../admission.md) later added the preemption of stalled downloads.

## Symptom

Found by the fault scenarios. In one run of `restore-peak` behind a saturated tunnel, 26 reads failed after 300 s. In `slow-hosts-4005`, the 99th percentile of reads was 162 s. Both ask for more downloads than their links carry, so some queue must grow.

A smaller scenario separates the gateway's own part. Its gateway has 30 Mbit/s and 64 MiB, and pieces have 128 KiB. Two uploads per second overload the outbound link for 45 s, while one read per second needs a third of the inbound link. One run each on real processes, at load averages above 50:

| | Read p50 / p99 | Upload p50 / p99 |
| --- | --- | --- |
| Before | 66 / 138 s | 89 / 153 s |
| After | 19 / 32 s | 105 / 172 s |

After the fix, the last reads took 5 to 7 s, although the queue of uploads was then longest. The early ones were slower. The very first, which cannot have waited for memory, took 20 s; that cause was not examined.

## Cause

Uploads and downloads shared one queue for buffers, one for working memory, and one backlog limit, although they use different directions of the links. Prefetches queued like the chunks that clients were waiting for, so one or two downloads could hold the whole limit. Nothing was kept for a subscriber that held nothing.

## Fix

`MemoryBudget` has groups, each with its own queue, backlog limit and subscriber accounts. A direction takes at most three quarters of what the other leaves. A small reservation, or a subscriber's first, may go up to seven eighths and twice the backlog limit. A prefetch starts only while nothing of its group waits and a quarter of the limit stays free.

## Rejected options

- Two fixed halves would halve the concurrency of a gateway that only restores.
- Cancelling slow transfers discards bytes that have crossed the scarce link, and the gateway cannot tell beforehand which read would be fast. So a download still waits once slow downloads hold that direction's share, and gets `SlowDown` after 10 minutes without a buffer.
- A short trial for each waiting download, in reserved memory, was not built. It needs three chunks, which are the reserve of the other subscribers and of uploads, and it helps only reads that finish within the trial. Restarting slow reads instead loses their position in the hosts' queues; a [shorter timeout](bug-host-sets-own-hedge-delay.md) failed hundreds of them in a simulation.
- Failing early was [tried before](../download-admission.md), and failed more requests.

## Cost

One direction alone runs up to a quarter fewer transfers where memory is the limit, and a download prefetches less.

## Tests

The four tests of slow transfers in `OverloadIsolationTest` failed without the fix. `startsDownloadWhileManySlowDownloadsOfItsSubscriberRun` failed until then.

`startsDownloadWhileSlowDownloadPrefetches` replaces an expected failure of `LimitsTest`, whose precondition was the bug: that one download holds all working memory.
