# Each leader change restarted the delay for replacing a dead node

Status: fixed

Found by a review of the code (a model).

## Cause

Only the cluster group's leader measured how long a node had been silent, and it discarded that when it stopped leading. With a leader change every two minutes, a dead node was never replaced.

## Fix

Followers of the cluster group also ask every node, every 10 s, and keep their observations. A new leader still confirms the silence with its own survey.

## Cost

One small request per follower and node every 10 s.

## Test

`DeadNodeIT.replacementDelaySpansLeaderChanges`. `DeadNodeTrackerTest` lost its assertion that a leader change restarts the delay. The first version of the new test passed without the fix, because it could start from a placement of version 0. The corrected one failed without the fix.
