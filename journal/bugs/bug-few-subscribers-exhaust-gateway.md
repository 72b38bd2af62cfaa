# A few subscribers could exhaust a gateway

Status: fixed

## Symptom

Found by a review of the journal and the documents (a model). Four buckets could hold all 4,096 request slots. About four subscribers whose clients stayed just above the stall limit could hold all buffers, for as long as their downloads lasted.

## Cause

Shares applied only at admission, and nothing was taken back from a request that made progress.

## Fix

The last quarter of the slots is only for buckets with fewer than 8 requests, and the last quarter of the listings' memory only for subscribers that hold little. A subscriber that holds more buffers than a waiting one would yields them. A download drops its buffers and resumes, an upload stores what it has as a short chunk, and a copy pauses between chunks. A request whose client has left also leaves the queue for slots.

## Rejected options and wrong guesses

A limit proportional to the free slots was written first. Each subscriber then takes a fixed fraction of the rest, so eight who arrive in turn still take all. Yielding between subscribers that hold equal amounts would bound every wait, but would download a whole chunk again for every 10 s of a slow client.

## Cost

Busy buckets share 3,072 slots. Under contention, slow uploads make more and shorter chunks, and slow downloads fetch part of a chunk twice. It still takes only as many slow subscribers as the budget has chunk buffers to make other large transfers wait: 17 at a heap of 512 MiB, and 136 at 4 GiB.

## Test

`RequestAdmissionTest.keepsSlotsForOthersAfterHundredSubscribersHaveTakenAllTheyCan` and the three tests of yielding in `SlowRequestTest` failed with the fix disabled.
