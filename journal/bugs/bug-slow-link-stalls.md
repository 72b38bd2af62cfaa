# Repair stalled on slow links

Status: open

[One reservation](../class-shares.md) has replaced the promotions of this entry.

In simulation it is fixed up to 12 s per piece, but a real run at 10.5 s still stalled. From 15 s, no fix is possible. Found by `scenarios/slow-hosts-4002.json` and `4005`, which violated `no_stall`: no repair was committed for 30 s.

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

## Repairs chose the slowest hosts

With those fixes, links of 12.4 s per piece still took 57 s to the first commit. That was blamed on the links, but without clients they took 26.5 s. A trace showed the cause. A host's load report assumed routine repair's initial 3% share, so a saturated host of 13 s per piece and one of 33 s both predicted about 50 s. Every repair chose some of the slow ones, was promoted, and waited for them.

For a piece that needs the whole link for 5 s, the host now grants the promoted share at once, and reports that share. A worker without recent commits counts as stalled as soon as it learns that pieces are that slow.

| Simulated first commit in s, seeds 1 to 4; each row adds a change | 12.4 s per piece | 8.2 s per piece |
| --- | --- | --- |
| Before | 52.7 to 57.3 | 24.9 to 39.4 |
| The worker predicts its stall | 52.6 to 55.4 | 22.3 to 36.9 |
| Urgent flows are promoted at once | 50.8 to 54.1 | 20.4 to 35.1 |
| Reports predict the promoted share | 29.8 to 30.9 | 20.3 to 20.4 |
| Routine flows are promoted at once, and urgent ones get 16 times the clients' weight instead of 8 | 29.1 to 29.95 | 19.5 to 19.6 |

The last row was chosen to reach 30 s, and has no slack. Raising the priority right after the survey gained under 0.4 s, and was dropped.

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
| | With both fixes | 20 to 120 | 37.75 | Violated `no_stall`, and later `durable_upload`: for 20 s, no metadata leader answered two reads |
| | 21568196, with a higher CPU priority | About 20 at its end | 10.5 | Passed |
| `4005` | fefca08a | 45 to 115 | 27.5 | Passed |
| | With the fix | 45 to 90 | 36.5 | Violated `no_stall` |
| | With the fix, and later ones of downloads and gateways | 65 to 90 | 12.25 | Passed |
| | With both fixes | About 50 | 27.5 | Passed |

In the violation of `4005`, no repair began for the first 14 s, because the scheduler lost its lease and was then killed. The first download took 12 s, and the first upload 8.5 s.

In the last failed run of `4002`, repairs began at 17.7 s, after a failover, and the first download was recorded at 46.6 s. That is almost three times a piece's duration, although the only gateway was down from 22 to 40 s. So clients do not explain it. The cause is unknown, and one run does not show whether the second fix contributes. Two leads: repairs that start together may each wait for a source behind another, and a worker may take the hosts' queues for its own and limit its link.

## Cost

Where clients saturate links that take seconds per piece, repair gets more of them: in the simulation, clients finished half as many reads. The second fix halves that again: in 120 s at 12.4 s per piece, three seeds finished 5 to 10 reads instead of 14 to 22, and 28 to 31 commits instead of 9 to 18. An early commit costs one metadata read.

## What remains

A commit needs a whole piece stored and a whole piece from each source, in that order, because a rebuilt piece is checked against its checksum before it leaves the worker. At 15 s per piece, that is 30 s on idle links. Uploading unchecked bytes during the download would only move that limit to 30 s per piece, where the upload alone takes as long. No design meets a fixed time on every link. Between 12.4 and 15 s, only taking the clients' last 6% would help. A failover before the first grant adds its own duration.

The trace also showed a waste that remains. A host that has received nothing for a minute reports no inbound rate, so the first writes to slow hosts seem overdue, and a repair sent 35 requests for 7 pieces.

## Test

`LinkSimulationTest.repairDoesNotStallOnSlowLinksThatClientsSaturate`, which took 32.5 s without the fix, and `LinkSchedulingTest.repairThatBecomesUrgentGetsMostOfASlowLinkThatClientsSaturate`, which also failed. `repairDoesNotStallWhenEveryLinkTakesTwelveSecondsPerPiece` was the expected failure, and passes unchanged. `repairDoesNotStallWhenEveryLinkTakesSeventeenSecondsPerPiece` is expected to fail.
