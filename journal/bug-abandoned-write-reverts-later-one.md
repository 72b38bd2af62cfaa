# An abandoned write reverted a later, acknowledged one

Status: fixed, within the limits below

## Symptom

Found by a review of the code (a model), and then shown on real processes of 905709d. Stalled uploads held a subscriber's share of the memory. A client sent a PUT of 600 kB, gave up and closed its connection. Its next PUT of that key got 200, but reads then returned the abandoned content.

## Cause

A gateway looked for a disconnection only in requests without a body, assuming that reading a body would reveal it. But a body that fits into the socket buffers, or was read before the wait, arrives whole. Such a request could wait for 10 minutes and then commit. An SDK hides its timed-out attempts, so its user sees only successes.

## Fix

The check now also runs once a body has been read, and before the commit of a PUT, part, completion, deletion or metadata update. If the request is at least 1 s old and its input has ended, two interim responses tell a closed connection from a half-closed one. The same run then kept the acknowledged content.

The first version checked only requests of 10 s, and its rerun still failed. That script left room for the PUT, which was presumably only slow, on a cold gateway.

The second version checked once, before the commit. The tester of the gateway fixes (a model) cut a gateway off for 15 s, and the commit's retries then reverted or deleted 6 of 6 newer versions. The check now repeats every second of a commit, and ends its retries. A rerun of that case kept all 6, and one of the tester's 15 cases of waiting for memory kept all of those.

## Cost and limits

A commit takes one more thread handoff. A client that half-closes a long write waits one more second. With HTTP/1.0, which proxies use and which cannot be probed, that write fails; the tester of the gateway fixes (a model) found that it was still committed. A write can still take effect after its client has given up: if it is younger than 1 s, if it had been half-closed for all four probes, if it is a copy that is already sending keep-alives, if an attempt to commit it has already been sent, or if the close has not reached the gateway. No server can exclude the last two; conditional writes do.

## Test

`SlowRequestTest.commitsDelayedUploadOnlyIfItsClientStillWaits` failed without the fix, for the closed connection. So did `cancelsDelayedCommitWhenItsClientDisconnects`.
