# A paused scheduler grants from its old queue

Status: fixed

All schedulers were paused for 100 s just as repair resumed, and an outage followed. On waking, the leader recorded grants of four chunks although a worse one had been known for 78 s. Six smaller reruns passed.

## Cause

The scheduler checked its lease, and then chose a worker and a batch. A pause between the two was not noticed. That run was not reproduced on real processes, so this cause is inferred from the code.

Those grants cannot have started a repair: they answered a poll from before the pause, and a worker drops a response that is more than 2 s old. But the worker had two windows of its own, in which a stale grant did start one:

- It checked the response's age, and then read the clock again for the age of its request to begin.
- A grant that waited for another worker's claim asked its shard again after any pause.

## Fix

No check before an action excludes a pause between them. So the scheduler checks its lease *after* it has chosen and recorded a grant. If the lease has run out, it ends the grant as `WITHDRAWN`, and never sends it. A pause after that check delays a decision that was current, and the worker drops the response. The checker excuses only withdrawn grants.

A worker measures a grant's age from when it sent the poll, and begins none that is 5 s old. Grants no longer wait on a worker.

## Test

`SchedulerTest.pauseBetweenTheLeaseCheckAndTheGrantSendsNoGrant` and `WorkerTest.pauseAfterAcceptingAPollStartsNoRepair` advance the clock by 100 s inside the trace event at each point. `PriorityOrderTest.excusesOnlyAGrantThatWasNeverSent` covers the checker.
