# A host decided how long a transfer waited for it

Status: open

It is open where the transfer needs that one host (expected failure `PieceOperationTest.failsWithinTwoMinutesIfARequiredSourceDeliversOneByte`), and otherwise fixed.

Found by a review of the code (a model).

## How it showed

In the production write path with 30 hosts in memory, one host reported 1 byte per second and then trickled. The upload had 29 pieces, and still waited after 250 s. It did the same for a host whose earlier writes had been slow. Each abandoned write doubled that estimate, so a host whose disk hung was awaited longer each time, up to the 12 s timeout.

## Cause

A request became overdue at a multiple of its prediction, and the host controlled all inputs of that: its load report, its probe latency and its earlier delays. It also had unbounded control of three shared values: the means over all hosts, the rate assumed for hosts that know none, and the end of a survey without spare candidates.

## Fix

- The expected duration is at most four times the largest of: the median duration in this operation, the median prediction of its candidates, and the mean over all hosts.
- A sample counts as at most eight times that mean.
- An unknown rate is the second highest of at least three known ones.
- A survey never needs the last tenth of its answers.
- A host whose write timed out is avoided for 10 s, because it may still answer probes.

A fixed upper bound on the delay was rejected: honest links differ a thousandfold. The prediction itself stays unbounded, so that a slow host ranks last.

The limit of 5 minutes plus 1 s per kB stays. It now holds only a transfer that cannot succeed without that host, such as the read of a chunk with 10 reachable pieces. No shorter one is safe. An honest host with a queue of several minutes sends the same few bytes as one that trickles, and a repeated request joins the end of that queue, so its piece would never arrive.

A limit of 115 s was tried in `LinkSimulation`, with 100 honest hosts at a hundredth of their rates, 30 of them offline. At 2 and 3 reads per second, 271 and 780 reads of readable chunks then failed, and none with 5 minutes. At 4 per second, 1,074 failed instead of 31; that simulation has no gateway to limit the backlog. A host's load report cannot select the limit either, because a faulty host can report the same queue.

Such a read used to ask each other host only once. A host that returned meanwhile did not help, so the slow one could delay the repair of a chunk that had 10 other pieces again. The read now asks its unreachable hosts again every 24 s.

## Cost

An honest host that is over twelve times slower than the others may be hedged, or abandoned once the chunk has enough pieces.

## Tests

`PieceOperationTest.uploadAbandonsAHostWhoseLoadReportPredictsHours`, `uploadAbandonsAHostWhoseEarlierWritesTookHours` and `hostWhoseWriteTimedOutIsAvoidedAlthoughItAnswersProbes`, `HostSurveyTest.oneHostDoesNotSetTheRateOfHostsThatKnowNone` and `oneSilentHostDoesNotProlongASurveyWithoutSpareCandidates` failed without the fix, as did `PieceOperationTest.downloadHeldByATricklingSourceUsesAHostThatReturns`. The first one's first version passed once on the old code; it drew its candidates from 60 hosts, and probably missed the faulty one.
