# No margin above safety

[The simulation of the whole outage](whole-outage.md) supersedes these times, which assume pieces of 768 KiB instead of the mean of 667 kB. It confirms the decision.

## Problem

A product-matrix repair stops at 20 pieces, so one departure puts its chunk at risk again. An earlier fluid model of 1,000 vanished hosts under churn gave 79 to 93 minutes for stopping at 20, and 63 to 73 for stopping at 21. So we planned a margin that grows with the pieces that a chunk is expected to lose before the emergency ends.

## Method

`scripts/safety_margin_model.py` is a fluid model of 300 million chunks on 5,000 hosts with the reference links, of which clients use a tenth. It repairs worst first, in steps of 10 s. A linear program chooses the best mix of plans for each health and target. Nine in ten departed hosts return, after an exponential absence of 30 minutes on average. Uploads, latency and silent corruption are not modelled.

The rule estimates the loss as 20 times the churn rate times the remaining time, which is the backlog divided by the current rate of repairs. It adds a piece when that loss reaches a threshold.

## Results

Minutes to safety:

| Offline hosts | Churn per hour | **No margin** | 1 piece | 2 pieces | Rule at 0.25 | At 0.5 | At 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 700 | 2% | 5.7 | 8.2 | 9.8 | 5.7 | 5.7 | 5.7 |
| 700 | 10% | 9.8 | Over 360 | Over 360 | 10.5 | 9.8 | 9.8 |
| 1,000 | 0 | 58.3 | 77.5 | 90.5 | 58.3 | 58.3 | 58.3 |
| 1,000 | 1% | 68.7 | 90.0 | 106.3 | 70.3 | 68.7 | 68.7 |
| 1,000 | 2% | 85.8 | 110.8 | 133.3 | 93.5 | 87.3 | 85.8 |
| 1,000 | 3% | 119.5 | 153.3 | 191.3 | 125.7 | 120.2 | 118.2 |
| 1,000 | 5% | Over 360 | Over 360 | Over 360 | 318 | 321 | 336 |

With equal links, and always the smallest plan, the row of 2% was 53.7, 83.0 and 113.3 for the fixed margins.

## Decision

Repairs have no margin. At health 19, a second piece raises the link time of a repair from 3.3 to 5.1 pieces. It saves a later repair of 3.3 only if the chunk loses a piece before the end, which at 2% per hour happens to fewer than half of even the first chunks. The rule gains more than about 1% only where the emergency lasts over five hours, which does not justify a churn estimate in the scheduler.

The time without a margin agrees with the earlier model, but we could not reproduce its gain: with one more piece, this model needs 77.5 minutes even without churn. It also misses the target of 75 minutes at 2%. Its plans are chosen for one health at a time, which may be slower than a joint choice.
