# Uploads put 99% of their pieces on 60% of the hosts

Status: fixed

Found while [measuring placement](../piece-concentration.md), which then changed only repairs.

## Cause

An upload ranked only the hosts that answered its load query within about 30 ms, and accepted only those at most four times slower than the fastest. An outage among the near hosts then takes far more pieces of a chunk than its size suggests.

## Fix

A write that is not an urgent repair waits at least 200 ms for answers, unless all have arrived. Any host that would store the piece within 500 ms is as good as the fastest. The limits are absolute, so hosts that claim to be fast cannot lower them.

Local clusters with the 100 hosts of `scenarios/returned/placement.json`, 32 uploads of 63 chunks, one run each, on a shared 8-core machine with a load average of 20 to 46:

| Build | Pieces on the fast 60%, medium 30%, slow 10% of the hosts | Upload p50; p99, s |
| --- | --- | --- |
| 905709d | 99.5%, 0.5%, 0.1% | 0.53; 1.60 |
| Fixed | 66%, 29%, 4.7% | 1.75; 3.97 |

## Cost

An upload to such hosts takes about three times as long, because it waits for its slowest piece. Ignoring speed altogether was rejected: one host of 0.2 Mbit/s would hold an upload for 30 s.

## The 20% more chunks at risk than at 0529017

[That comparison](../baseline.md) failed 40 of 100 hosts under 700 chunks. Uniform placement puts 523 at risk on average. We drew 3,000 such outages against each of the two placements above, scaled to 700 chunks:

| Placement | Mean | Standard deviation | 10th to 90th percentile |
| --- | --- | --- | --- |
| 905709d | 527 | 125 | 344 to 667 |
| Fixed | 522 | 52 | 456 to 589 |
| Uniform, with as few chunks | | 40 | |

So concentration hardly changes the mean for this outage. It makes the count depend on which hosts the seed selects. The recorded runs fit that: 0529017 itself had a mean of 467 with three seeds and 544 with three others, which is 16% apart, and the later builds had 560 and 531. Both versions preferred fast hosts, by different rules. The probable explanation is therefore the choice of seeds, not a regression. It is not proven, because that comparison's driver and placements were not kept.

## Pieces on old hosts

That is [another bug](bug-pieces-accumulate-on-old-hosts.md).

## Tests

`PieceOperationTest.uploadAlsoUsesHostsThatAreMuchSlowerThanTheOthersButFastEnough` failed without the fix. `HostSurveyTest.onlyWritesThatAreNotUrgentAwaitDistantHosts` replaces a test that required the short wait for uploads, and failed too.
