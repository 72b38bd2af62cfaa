# A host admitted a full window for each flow that stalled

Status: fixed

Found by a review of the code (a model).

## How it showed

In virtual time, a host whose link had been fast gave 272 KiB of credit to each of four flows that delivered nothing. On a link that has slowed to 0.2 Mbit/s, each such window queues 11 s of data ahead of probes and urgent slices.

## Cause

`RateController.markStalled`, which halves the window of an idle link, had no caller since it was written.

## Fix

The scheduler calls it when a flow stalls. The same flows now get 272, 136, 68 and 36 KiB.

## Cost

After stalls, a link regains its full initial window only with about 900 KiB of deliveries.

## Test

`LinkSchedulingTest.hostAdmitsFewerBytesAfterEachFlowThatStalls` failed without the fix. Its first version passed on the old code, because it checked a sixth flow that had got only keepalive bytes.
