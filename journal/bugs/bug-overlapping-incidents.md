# A small outage takes the time to safety of a large one

Status: fixed

## Cause

The recorder can rewrite only the newest incident. If three more hosts failed over 30 s into a repair, their incident ended the first one, which then never received a time of safety. The second counted from its own start, so it reported the last part of the large repair as a quick success.

## Options

Only the chosen option was built.

| Option | Assessment |
| --- | --- |
| Add the later hosts to the open incident | One lost chunk would hide every later outage. Doing so only while recoverable chunks are at risk leaves the fault for outages with unavailable chunks. |
| Rewrite older incidents | Changes a replicated command, so it needs a feature level, and recorded incidents stay wrong. |
| Derive the outcome when reading (chosen) | The records already hold it: an incident without a time of safety lasts into the next. It also corrects existing history. |

## Fix

Incidents with no safe sample between them share their end and one time to safety, counted from the start of the oldest, which the others name. Each keeps its own hosts, and its peaks until the next began. Its repair traffic counts until the shared end; our first version showed 0 B for the large outage. While a chunk stays unavailable, all of them are ongoing.

The query now reads all 200 retained incidents whatever its limit, because the oldest of a group may lie beyond it.

## Tests

`DashboardIT.historyCountsTimeToSafetyFromFirstOfOverlappingOutages` and `HistoryQueryTest`.
