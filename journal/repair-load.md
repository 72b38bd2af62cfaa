# Measuring the repair load and its bottleneck

## Problem

When churn exceeded the capacity for repair, files were lost while `status` promised safety "in about 17 s". It divided the chunks at risk by the repair rate. Nothing warned before a chunk was at risk, or said which resource to add.

## Lost and rebuilt pieces

| Option | Verdict |
| --- | --- |
| Offline hosts times their mean piece count | Needs no state, but misses corrupt, dropped and quarantined pieces |
| The change of the health histogram, plus the commits | Counts incomplete uploads as loss, and moves as repair |
| **Each shard counts what host events and changed records do to health, capped at 30** | Chosen. Returns subtract, and a lost surplus piece costs nothing, so the long-run rate is exactly what repair must build. |

The scheduler adds up these counters. A new leader starts without a history.

## Churn, as opposed to an outage

A host leaves a real cluster every 36 s, and one leaves `churn-070` every 1.4 s, so no single time constant serves both. `ChurnEstimator` keeps 14 windows of 12 intervals, clamps each one's two largest intervals, and uses the window with the highest lower bound.

| Rule for the alert, on `churn-070` | Alert, s | First chunk at risk, s |
| --- | --- | --- |
| The trimmed mean must exceed half the capacity by 2.5 standard errors | 54 | By 19 |
| **Or by half a piece per chunk, with loss in four intervals** | 18 | 11 |
| The same, with the chunks loaded at 28 to 30 pieces | 20 | 45 |

One run each; the first used Reed–Solomon plans for routine repair. **On the unchanged scenario the alert is late.** It loads a tenth of its chunks at 21 pieces, so about three departures put one at risk, and three departures cannot be told from one outage.

With a churn of 100% per hour and an outage of 8 of the 100 hosts, no sample of 90 s had the alert. False alerts under moderate churn in small clusters were estimated, not run: there, four departures in one window are real load.

A first version also raised a window's two lowest intervals. Four equal losses in six intervals then had no variance, and counted as proven; a unit test found that.

## Capacity

The model takes the links that hosts report in surveys. It counts 80% of them, and of the uplinks a further 27/30, because hosts that joined after a chunk's last repair hold none of its pieces. During a backlog the measured rate also bounds it, which covers disks, workers and metadata.

| `routine-repair` | Model, pieces/s | Measured, pieces/s |
| --- | --- | --- |
| Whole pieces, with 75% of the links | 26 to 36 | 36 |
| Contributions | 62 | 63 to 77 |

While a worker's own link was the limit, the hosts' reports fell with it, and the model gave half the measured rate. Deep repairs build more per download, so a load above 1 means that health falls, and not yet that chunks are lost. The model assumes that all chunks have the configured code and the mean size.

We first took the download from `planRepair`. That loads the vector kernels, which the launcher omits for short commands, so `status` failed although every in-process test passed. The model now has the formula, a test compares it with the plans, and another runs `status` without the module.

## Bottleneck

The scheduler knows a pause, the limit, blocked chunks and silent shards. Otherwise the workers report for what their repairs wait. Time beyond three times a host's predicted link time counts as disk time, unless the worker's link or processors are saturated.

Each row is `routine-repair` on real processes with one change. The rows of space, workers and the limit predate the last two corrections below. Once the first repairs had finished, which took up to 11 s, the samples showed:

| Change | `repair_bottleneck` |
| --- | --- |
| None | `host_uplinks` |
| 4-of-30 at health 10, so a repair uploads five times its download | `host_downlinks` |
| Disks with 100 ms per seek and 0.5 MB/s, behind 50 Mbit/s | `host_disks` |
| All hosts full | `host_space` |
| Workers' links of 15 Mbit/s; one worker with 16 MiB | `workers` |
| Workers cut off from the metadata nodes | `metadata` |
| `repair limit 3` | `limit` |

Three rules were wrong at first:

- **Any time beyond the host's report was disk time.** Repairs that begin together exceed every report, so slow links showed `host_disks` for 10 s.
- **The phase with more repairs named the direction.** An upload waits for its slowest target, so `churn-070` showed `host_downlinks` for 40 s. The backlogs now decide; it still appears while that scenario's first chunks need 9 pieces for 10 downloaded.
- **An empty queue beside free slots meant `metadata`.** Shards withhold safe chunks until earlier repairs commit, so slow links showed it for 5 to 10 s.

Pieces of at most 8 KiB have no survey, so the probe latency stands for the link. That case, and a worker short of CPU, were not run.
