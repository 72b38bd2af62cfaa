# Scenarios avoided the default threshold, large pieces, full disks and five replicas

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

A scenario's `repair_threshold` defaulted to 25, and a cluster's to 27. Generated scenarios had pieces of at most 2 KiB, which bypass link scheduling, unlimited disks and three metadata nodes. They had also stopped drawing the plain loss of all of a host's pieces.

## Fix

The default comes from the configuration. The files that relied on 25 now state it, except those in `scenarios/distributed/`, which take the threshold of their cluster. A third of the seeds each draw 16 KiB pieces, limited disks on a quarter of the hosts, and five replicas. Half of the complete losses are plain again. These draws have their own random stream, so a seed keeps its other events.

Generated faults still last at most 25 s, and CI still runs only `short/` and `variants/`, for lack of time in its limit.

## Cost

A scenario file from elsewhere needs `"repair_threshold": 25` to keep its meaning.

## Tests

`ScenarioTest.appliesDefaultsToFileWithByteOrderMark`, which asserted 25, and `generatesLargePiecesLimitedDisksFiveReplicasAndCompleteLosses`. They were not run against the old code.
