# Reads of saved files fail in the one-hour soak

Status: fixed

It is fixed, apart from machines without memory.

Found by the unchanged `scenarios/soak.json`. Every run shared its machine with other clusters and builds. None had a wrong byte or a lost chunk.

| Build | Violations | Evidence |
| --- | --- | --- |
| 905709d | 28 `durable_upload` | Five were kept: GETs got 503 while the machine was out of memory. |
| 905709d | 61 `durable_upload`, one stall of 30.2 s | Five were kept: no metadata leader answered within 20 s, after a leader's pause had ended. The median load average was 82 on 8 cores. |
| fefca08a | 82 `durable_upload`, 21 `write_availability` | All were kept, and all ended between 418 and 426 s or between 745 and 918 s. |
| ba5ce77e | None | At least 8.8 GiB stayed available, at load averages up to 85. None of its 67 client errors violated a rule. |

Between the second and third run, one cause was fixed: [every attempt to reach a slow leader timed out](bug-slow-leader-never-answers.md).

## The third run

The machine, which has no swap, had 86 and 205 MiB available in the two periods. The kernel ended each by killing a process outside the soak, at about 426 and 918 s. In the second, a shell loop that logs every 10 s fell silent for minutes too. Of the 103 requests, 101 got 503 for lack of a metadata leader, and two lost their connection.

The remaining 2,680 s had no violation, although they include four pauses and partitions of metadata leaders, an old disk, and a kill of all metadata nodes. All 204 files read back, the longest stall was 3.75 s, and a repair took 2.04 reads.

The soak had a higher CPU priority than its neighbours; an attempt without it was stopped after 12 s. So this run does not show what happens when CPU time is short. There is no expected-failure test, because no trigger within the product is known.
