# Repair stalled on slow links

Status: open

Shortened by about a third, but not removed. Found by `scenarios/slow-hosts-4002.json` and `4005`, which violated `no_stall`: no repair was committed for 30 s.

## Cause

The longest gap is the time from the first grant to the first commit. In a history of `4005`, the first repairs began at 9.0 s, stored a piece at 27.7 s and committed at 33.8 s, on links that carry a piece in 5.2 s. Those of `4002` take 10.5 s, and clients saturate both. A simulation of the production transfers on such links showed the same gap without any fault.

1. Starved repair got at most half of a link, which doubles both the download and the upload.
2. Raising a flow's priority restarted its promotion. So the link share of a stalled worker *lowered* its share, from a half to a quarter.
3. The first confirmed piece waited 5 s for the others. If the worker then refused the extra commit, it was never asked again.

Two earlier fixes, of [large windows](bug-stalled-flows-keep-large-window.md) and [hosts that held a worker's link](bug-host-holds-link-window.md), had left stalls of 22 to 28 s.

## Fix

1. Urgent repair that has competed with clients for 3 s without finishing a piece keeps doubling its weight, up to eight times theirs.
2. A flow keeps its promotion when its priority changes.
3. A stalled worker commits a safe chunk's first piece at once, and refused pieces are offered again.

| Simulated links of `4002` | Longest gap before, s | After | Commits in 90 s before | After | Client reads before | After |
| --- | --- | --- | --- | --- | --- | --- |
| A tenth of the hosts are fast | 32.5 | 19.25 | 11 | 29 | 65 | 35 |
| None is fast | 38.25 | 29.75 | 5 | 25 | 44 | 21 |

The later figures include [further starts after 20 s](bug-slow-transfers-stop-new-workers.md). Without the third change, the first row's gap was 24.25 s.

## Runs

The unchanged scenarios, on a shared 8-core machine:

| Scenario | Build | Load average | Longest stall, s | Result |
| --- | --- | --- | --- | --- |
| `4002` | 905709d | 97 to 145 | 49.75 | Violated `no_stall` |
| | 9de10286 | 73 to 125 | 23.75 | Violated `durable_upload`: for 20 s, no metadata leader answered reads |
| | a40fd7bc | 20 to 95 | 24.75 | Violated `bounded_reads`: 4.3 reads per repair |
| | a40fd7bc | 8 to 26 | 21.75 | Passed |
| | fefca08a | 140 to 190 | 69.25 | Violated `no_stall`; the metadata groups kept losing their leaders |
| | With the fix | About 55 | 16.25 | Passed |
| `4005` | fefca08a | 45 to 115 | 27.5 | Passed |
| | With the fix | 45 to 90 | 36.5 | Violated `no_stall` |
| | With the fix, and later ones of downloads and gateways | 65 to 90 | 12.25 | Passed |

In that violation, no repair began for the first 14 s, because the scheduler lost its lease and was then killed. The first download took 12 s, and the first upload 8.5 s.

## Cost

Where clients saturate links that take seconds per piece, repair gets more of them: in the simulation, clients finished half as many reads. An early commit costs one metadata read.

## What remains

A commit needs a download and then an upload. If every host takes 15 s per piece, that is 30 s even on idle links, and the gap reaches 30 s at about 10 s per piece if clients saturate them. A failover before the first grant adds its own duration.

## Test

`LinkSimulationTest.repairDoesNotStallOnSlowLinksThatClientsSaturate`, which took 32.5 s without the fix, and `LinkSchedulingTest.repairThatBecomesUrgentGetsMostOfASlowLinkThatClientsSaturate`, which also failed. `repairDoesNotStallWhenEveryLinkTakesTwelveSecondsPerPiece` is expected to fail.
