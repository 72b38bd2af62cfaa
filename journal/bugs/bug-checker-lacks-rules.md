# The history checker accepted failed writes, starvation and a false `safe`

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

No rule covered a failed PUT or DELETE, or the status. Any commit in any shard reset `no_stall`, and a started chunk had no time limit. A restarted replica counted as down until its peer's fault ended, however long ago that had begun.

## Fix

- `write_availability`: a failed write needs a fault of its gateway, a lost metadata majority, or for a PUT fewer than 30 hosts with space and without a fault.
- `no_stall` also limits one granted chunk, and the shard of the worst chunk, to 60 s without a commit. Time in which worse chunks wait, or in which too few fast sources or targets exist, does not count, because the priority order allows that delay.
- `status_accuracy`: the runner asks for the status once per second. `safe` is wrong if a chunk has been recorded below 20 pieces for 2 s, or is below 20 without hosts that have been down for 10 s.
- A restarted replica is not excused by a peer that its group has had the time to remove.

## Cost

The runner's health samples now come from the whole status, which makes a few more calls per second.

## Tests

`WriteAvailabilityTest`, `StarvationTest`, `StatusAccuracyTest` and `DurableUploadTest.rejectsReadErrorAfterRestartBesideRemovedReplica` build violating histories, and permitted ones beside them. With the three checks and the narrower excuse removed, each test of a violating history failed, and no other.

Three older tests contain a failed write without any fault. They now kill the gateway first, and assert what they did before.

`ScenarioIT` passed with the new rules. Of six recorded runs that were checked again, one had three failed writes. In that run, `slow-hosts-4002` on an overloaded machine, reads failed too, for lack of a metadata leader.
