# One waiting copy delayed other subscribers by 10 s

Status: fixed

## Symptom

Found by the tester of the gateway fixes (a model). Five slow downloads held 50 of a gateway's 64 MiB of buffers, and a CopyObject waited. Another subscriber's PUT and GET of 2 MiB then took 11.4 and 10.1 s, instead of 0.5 and 0.1 s.

## Cause

The copy needs 40 MiB at once. So that it cannot starve, no later request got memory before it, although the free 14 MiB were of no use to it until the downloads yielded, 10 s later.

## Fix

Other subscribers' requests may use the free memory for as long as the first waiter would not fit even without them. Clients that have been slow may not, or they would take back what they have just yielded. In a rerun, the PUT and GET took 0.7 and 0.2 s.

The first version never counted the memory of those requests, so a stream of them could starve the copy. The tester of this fix (a model) found that by reading it, and starved a copy for 45 and 60 s. In a rerun, it took 3.2 and 3.9 s.

## Cost

The large request can wait for those requests too, once. The later requests of its own subscriber still wait behind it.

## Test

`OverloadIsolationTest.servesOthersWhileCopyWaitsForTheMemoryOfASlowClient` failed without the fix. The two backfilling tests of `MemoryBudgetTest` failed on its first version.
