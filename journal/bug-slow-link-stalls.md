# Repair stalled on slow links

Status: fixed

Found by `scenarios/slow-hosts-4002.json`, which violated `no_stall`: no repair was committed for 30 s.

## Cause

No single cause is proven. Nine tenths of its hosts carry a piece in 10.5 s, so the first commit after a grant needs about 21 s for a download and an upload, and client reads compete for the same links. That explains the stalls of 16 to 24 s that remain. Two faults added to it: [hosts kept a large window](bug-stalled-flows-keep-large-window.md) after their flows stalled, and [slow hosts could lower a worker's rate and hold its window](bug-host-holds-link-window.md). Their shares were not measured separately, nor was that of audits.

## Fix

Those two fixes, whose files have their cost and tests. The unchanged scenario, on a shared 8-core machine:

| Build | Load average | Longest stall, s | Result |
| --- | --- | --- | --- |
| 905709d | 97 to 145 | 49.75 | Violated `no_stall` |
| 9de10286 | 73 to 125 | 23.75 | Violated `durable_upload`: for 20 s, no metadata leader answered reads |
| a40fd7bc | 20 to 95 | 24.75 | Violated `bounded_reads`: 4.3 reads per repair |
| a40fd7bc | 8 to 26 | 21.75 | Passed |

The stall did not recur in three runs, but its margin is only 5 s, and the later builds include other fixes. The two other violations are not stalls of a link, and are not fixed by this change.
