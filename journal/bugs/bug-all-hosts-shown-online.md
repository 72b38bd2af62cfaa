# An outage of all hosts shows them as online, and leaves no incident

Status: fixed

## Cause

A failure detector that reaches no host marks nothing, because the fault may be its own. Host counts, host lists and incidents used only the committed states. So `status` said that safety was unknown, beside a full count of online hosts and an alert that blamed one metadata node's network. The history saw neither a failed host nor a chunk at risk.

## Options

Only the chosen option was built.

| Option | Assessment |
| --- | --- |
| Mark the hosts offline when all metadata nodes agree | Their shared uplink may be the fault. Every chunk would count as unavailable, although gateways may still reach the hosts. |
| Open an incident whenever health is unknown | Every leader change would be one, and the hosts would still count as online. |
| Require that every node reports isolation | Only the leader and its delegates probe, and the delegates alternate, so the answer would alternate too. |
| Report the silence without committing it (chosen) | Detection and repair are unchanged. |

## Fix

Each detector reports for how long no host has answered it. If none reaches a host, and one has been without answers for 5 s, queries give the hosts that are recorded as online the condition `unreachable`, and `status` raises `all_hosts_unreachable`. The 5 s let an isolated leader delegate to two other nodes first. The recorder counts these hosts as failed from the start of the silence, and the incident's peaks read "unknown" instead of 0.

In one run with 90 hosts, each pair of the three metadata nodes was partitioned from the hosts for 20 s. No host counted as unreachable, and no incident began. With all three partitioned, every status from about 5 s on reported it, one incident began, and no host was marked offline.

## Limits

The silence is in the detectors' memory. After a leader change the hosts count as online for 5 s, with unknown safety, and a second, [overlapping incident](bug-overlapping-incidents.md) may begin. `capacity` still uses the committed states.

## Tests

`DashboardIT.outageOfAllHostsIsShownAndRecordedWithoutMarkingHostsOffline`, `DetectionSurveyTest` and `ProbeTrackerTest.measuresTotalSilenceWithoutPauses`.
