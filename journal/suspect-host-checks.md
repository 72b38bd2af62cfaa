# Counting corruption early

## Problem

In `bad-sources`, 3 of 100 hosts corrupt 30% of their pieces, 8 are slow, and 7 go offline. At `c54e3a56` recorded health was safe after 47 s, and the real one after 82 s. A repair that received a corrupt piece marked only that piece. The host stayed trusted until an audit, which comes every 54 s and at a priority that a saturated link hardly serves. A chunk at exactly 20 is not urgent, so nothing read its pieces.

## What one frame proves

A bad frame proves that its piece is bad, and a valid one only that the host has the piece. That suffices for the faults that reach a large part of a host's pieces, such as a wrong disk or a failing controller: they change every read of a piece. One flipped bit is found with a probability of one in the frame count, but it is rare enough to matter little, and the piece's other frames still serve. Whole pieces would cost 54 times as much at the default size, on a link that repair needs.

## Options

A corrupt report now makes its host suspect. Every leader then reads one frame of that host's piece of each chunk that would be at risk if all suspect pieces were bad, worst first and at urgent priority. Without such a chunk it reads nothing. Four reads per host and shard are open at once, a sweep takes 1,024 chunks, and an incident 8,192.

The open question was whether those samples should count toward a quarantine. These runs used the product-matrix code and 8 cores of a busy machine, so the pieces built are more comparable than the times. All passed every check.

| Variant | Seed | Real time to safety, s | Pieces built until then |
| --- | --- | --- | --- |
| Audits alone | 35 | 64.5 | |
| Every sample counts | 35; 35; 36 | 35.0; 39.5; 37.3 | 2,010; 2,063; 2,007 |
| No sample counts | 35 | 29.0 | 1,615 |
| **Samples count if the sweep is slow or full** | 35; 36 | 31.2; 29.8 | 1,824; 1,488 |

The first guess was that an early quarantine is best, because it is certain and needs only about 13 reads. It came within 4 s of the first corrupt piece, but it also discards the 70% of valid pieces, and so added a quarter to the repairs. Marking alone is exact, but does not scale: after the loss of 1,000 hosts a host has about 80,000 endangered pieces, and at 0.2 Mbit/s even 130 frames take 85 s.

So samples count only once a sweep has lasted 10 s, or if it is full. Missing pieces never count, because the host's listing gives an exact answer. The ordinary visits of a suspect host still quarantine it, but on saturated links that took up to 100 s. Until then its corrupt pieces of healthier chunks count as live: 38 did at the end of the run of 55 s with seed 36.
