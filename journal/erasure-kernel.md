# The erasure kernel and the piece buffers

## Problem

One code path must suit 768 KiB pieces, where copies and cache misses dominate, and 128-byte pieces,
where set-up does.

## Small pieces

Repairs read whichever 10 of 30 pieces are fastest, so a cache of inverted matrices would rarely hit.
Defining the code as polynomial evaluation makes the matrix a Lagrange interpolation: a few hundred
table lookups and no inversion. The nibble tables of all 256 coefficients are one static, aligned
segment. With 128-byte pieces, rebuilding 8 takes 0.7 µs including the matrix, sealing and opening one
takes 1.5 µs, and encoding and sealing all 30 takes 31 µs (`bench codec --piece-bytes 128`, 8-core AMD
EPYC VM).

## Large pieces

An open piece keeps its content at the end of a buffer of the sealed length. The decoder writes there
and the cipher encrypts forward in place, so a piece needs one buffer. The kernel computes four outputs
and two vectors per pass over the inputs.

Input GB/s of CPU time for 10 pieces of 640 KiB to 8, AVX-512, one run each on a loaded 8-core VM. The
first row varied from 2.0 to 3.9 in cache between runs, so only large differences count.

| Variant | One chunk | 32 chunks |
| --- | --- | --- |
| **Chosen:** `byte[]`, 16 KiB blocks, G1 | 3.9 | 2.7 |
| 2 KiB blocks | 3.8 | 3.0 |
| Copy blocks through padded staging arrays of 2, 8, 32 KiB | 2.2, 3.0, 3.1 | 2.4, 2.3, 2.9 |
| 1 KiB blocks, payload unaligned, then aligned to 64 bytes | 2.1, 3.4 | 2.3, 3.6 |
| Chosen kernel under ParallelGC | 8.5 | 3.9 |

The collector matters, probably because G1 starts every large array at a region boundary, so all rows
map to the same cache sets. We expected staging to recover that; the extra copies cost as much as it
saved. Alignment helps, but a heap array has no controllable address. The remaining step is aligned
off-heap buffers from the socket to the cipher, which was not built. With AVX2, `selectFrom` is a
cross-lane permutation, which has no single instruction; the kernel then reaches a third of ISA-L.

## Warm-up

Called only with 640 KiB pieces, the kernel ran at 0.01 GB/s for at least its first CPU second: vectors
are boxed until C2 compiles the loop. `CodecWarmup` makes 20,000 small calls at start-up, which compiles
the kernel and AES-GCM.
