# Host failure detection

## Problem

Detection is most of the time to safety in `mass-outage.json`: 3.3 to 3.4 s at the baseline. A false positive costs repair traffic, and a paused or isolated observer could mark thousands of hosts offline at once.

## Options

All options probe 5,000 hosts every 2 s. They ran in virtual time: the last two as the production `ProbeTracker`, the fixed timeouts as models. False positives are counted over 10 minutes in which 500 hosts misbehave:

- Slow: log-normal latency, median 400 ms, σ = 1.
- Stalling: a pause of 2.4 s every minute.
- Flapping: every request is dropped for 1 s in each 14.3 s.

| Option | Last of 400 hosts detected | Slow | Stalling | Flapping |
| --- | --- | --- | --- | --- |
| Fixed 2 s timeout | 4.0 s | 7,653 | 1,200 | 10,490 |
| Fixed 5 s timeout | 7.0 s | 868 | 0 | 10,490 |
| Early suspicion, confirmed by a second node | 4.5 s | 108 | 0 | 4,198 |
| The same, and five suspects trigger a probe of all hosts (chosen) | 3.2 s | 178 | 0 | 7,532 |

Confirmation is both faster and more accurate than a long timeout, because the first probe stays open while the second runs, and either answer clears the host. The sweep gains 1.3 s. It costs more false positives when many hosts misbehave all the time, because it then doubles the number of probes. Drain time, repair bytes and restore p99 were not measured for the rejected options.

The flapping column is a weakness that remains: a confirmation sent 0.5 s after a dropped probe often falls into the same gap. Over real TCP a lost packet is retransmitted, so the model is pessimistic. A host marked offline by mistake counts again at its next answer.

## Details that came from thinking through failures

- A refused connection is confirmed within milliseconds, before the other hosts have been probed. A node whose own network fails would then mark the first hosts offline before it noticed its isolation. A confirmed host therefore waits 1.5 s, which is enough for a sweep.
- When isolation ends, most hosts still have an unanswered probe. That silence is discarded, as it is after a pause.
- The confirmer also probes 16 hosts that are not suspect, and refuses to answer if nothing responds.
- Two nodes are asked at once, and the first answer counts. Asking one at a time would add 3 s whenever a metadata node is down.
