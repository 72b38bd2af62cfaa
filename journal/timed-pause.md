# A timed pause for planned maintenance

## Problem

The documented rolling restart takes one provider offline at a time. Its chunks fall to the repair threshold, and repair rebuilds pieces that are about to return. The returned pieces then make the chunks misplaced, and moves follow. `repair pause` avoided that, but it also held chunks at risk, and lasted until someone remembered it.

## Options

| Option | Verdict |
| --- | --- |
| Count the pieces of hosts in maintenance as live | Not built. Health would be wrong exactly when a real outage coincides. |
| Hold the chunks of named hosts | Not built. A healthier chunk could start before a held one. |
| Lower the scheduler's dispatch limit | Chosen. The order stays by construction, and an emergency already uses that limit. |

The pause is a replicated setting, so it survives every failover. Each scheduler could have compared its end with its own clock, but then the status, the scheduler and a successor could disagree. Instead the cluster group's leader removes the setting. While that group has no leader, no repair starts anyway. A wrong clock can at most double the duration.

The command refuses a health below `min_upload_pieces` − 1. The scheduler applies that bound again, because the configuration can change during a pause.

## Result

60 hosts at six providers held 300 chunks of 160 KiB. Each provider was offline for 20 s in turn. One run each:

| | Repairs | Bytes moved per stored byte, without audits |
| --- | --- | --- |
| Release c54e3a56 | 300 | 2.8 |
| `repair pause --above-health 22 --duration-s 400` | 0 | 0.0 |

Audits and listings moved 0.8 in both runs.
