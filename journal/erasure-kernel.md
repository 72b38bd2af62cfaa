# The erasure kernel and the piece buffers

[The product-matrix code](product-matrix-code.md) changed both kernels' passes and operands.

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
saved. Alignment helps, but a heap array has no controllable address, and the JDK's AES-GCM needs arrays.

The following tables give input GB/s out of cache, for 10 inputs of 640 KiB and 2, 8 and 20 outputs. The
variants of a column alternated in one JVM in 40 ms slices, and a figure is the median of 5 or 7 slices.
Separate runs differed by a factor of two on these VMs.

## Prefetching, with AVX-512

Java has no prefetch instruction, so `RowPrefetcher` reads one byte of each cache line of a block first.

| Zen 5 | ParallelGC | G1 |
| --- | --- | --- |
| No prefetch | 5.4, 3.4, 2.0 | 5.9, 3.0, 2.0 |
| Payload offset chosen for alignment | 5.3, 3.4, 1.9 | 6.4, 3.3, 1.9 |
| Prefetch 4 KiB of each input | 6.9, 4.3, 2.5 | 6.1, 4.2, 2.2 |
| **Chosen:** prefetch 16 KiB | 7.0, 4.2, 2.5 | 6.5, 4.2, 2.4 |

In cache it costs up to 20%. Also reading the outputs first gained nothing.

## AVX2

`selectFrom` permutes across the whole vector. AVX2 has only a shuffle within 128-bit lanes, which the
Vector API does not expose, so `ShuffleKernel` reached a third of ISA-L there.

`HornerKernel` uses no shuffle. For each output vector it needs 24 table loads and 7 doublings of 4
instructions: 52 vector operations, and 29 table stores shared by all outputs. Nibble tables with in-lane
shuffles need about 45 and no stores. So its bound is about 0.85 of ISA-L for 20 outputs, and less for few.

| Variant | Zen 3, ParallelGC | Zen 3, G1 |
| --- | --- | --- |
| `ShuffleKernel` | 5.5, 1.7, 0.74 | 5.7, 1.7, 0.72 |
| Horner, first version: 3 groups, 4 accumulators, 512-byte blocks | 7.0, 2.9, 1.18 | 8.0, 3.4, 1.35 |
| The same with the prefetch | 6.4, 3.1, 1.39 | 6.5, 3.3, 1.34 |
| Second version: no prefetch, first doubling omitted, 16-bit offsets | 7.1, 3.0, 1.30 | 8.1, 3.6, 1.54 |
| Second version, with 256-byte blocks | 8.4, 2.9, 0.89 | 7.6, 3.2, 1.27 |
| Second version, with 1,024-byte blocks | 6.4, 3.1, 1.52 | 7.4, 3.3, 1.64 |
| Second version, with 8 accumulators | 6.8, 2.7, 1.03 | 7.1, 2.8, 1.00 |
| Second version, with 2 groups | 5.0, 2.3, 1.35 | 5.7, 2.9, 1.45 |
| Second version, with 5 groups | 7.0, 2.6, 1.05 | 7.5, 2.6, 1.07 |
| Transposition to bit planes, best of 6 settings | 5.1, 2.4, 1.31 | 5.6, 2.6, 1.32 |
| ISA-L, three runs around these | 10–22, 4.3–6.0, 2.3–2.6 | |

Commit 203b16f has the variants, in `benchmarks/experiments`. On Zen 5, `ShuffleKernel` with 128-bit
vectors gave 5.3, 2.3 and 1.2 against 6.4, 3.3 and 1.5 for an early Horner kernel, in one run.

**The target of matching ISA-L is missed on processors that have only AVX2.** On the Zen 5 VM with
`-XX:UseAVX=2`, three runs of the version with the prefetch gave 4.5–5.5, 2.1–2.4 and 1.1–1.4, against
2.9–4.6, 1.2–1.4 and 0.6–0.8 for `ec_encode_data_avx2`, and we took the target as met. But memory latency
limits ISA-L on that VM. On Zen 3 it runs almost as fast out of cache as in it.

## AVX2, third version

The machine code had no bounds check, shuffle or spill in its inner loop. But C2 folded each displacement
into the constant table address, so each call first computed and spilled 12 addresses. That made short
blocks expensive, and long blocks alternate between waiting for memory and computing. A segment with base 0
and a variable address gives `[register + displacement]` operands, and allows 128-byte blocks.

Zen 3, G1, one JVM for each run, out of cache. Cells are the range of the runs; other tenants cause the low ends.

| Variant | Runs | 2 outputs | 8 | 20 |
| --- | --- | --- | --- | --- |
| Second version | 4 | 5.8–7.6 | 2.8–3.3 | 1.2–1.5 |
| The same without any vector bounds check | 1 | 7.9 | 3.2 | 1.5 |
| **Chosen:** variable address, 128-byte blocks | 6 | 5.7–11.0 | 3.4–3.8 | 1.3–1.4 |
| Chosen, table fill unrolled by hand | 3 | 6.2–10.9 | 2.7–4.1 | 1.2–1.6 |
| Chosen, table fill inlined by `CompileCommand` | 3 | 10.2–10.5 | 3.7–3.8 | 1.4–1.5 |
| Chosen, tables aligned to 4 KiB | 3 | 7.7–10.3 | 2.2–3.7 | 0.8–1.4 |
| Chosen, outputs staged in 8 KiB arrays | 3 | 6.2–8.7 | 3.0–3.3 | 1.2–1.4 |
| Generated for exactly 10 inputs, 128-byte blocks | 8 | 8.1–10.5 | 2.9–4.2 | 1.0–1.6 |
| Generated, 256 and 512-byte blocks | 1 each | 8.5, 7.9 | 3.5, 3.6 | 1.3, 1.5 |
| Generated, no bounds checks | 1 | 10.6 | 4.2 | 1.7 |
| Generated, 8 ways of reading inputs or outputs ahead | 1 each | 5.3–8.6 | 2.3–3.5 | 0.9–1.5 |
| Generated, 8 accumulators | 2 | 7.0–8.2 | 3.2–3.5 | 1.1–1.2 |
| Tables of each input times 16 too: 3 doublings instead of 7 | 2 | 6.9–8.1 | 2.9–3.1 | 0.9–1.2 |
| Bit planes, transposed in registers | 2 | 6.2–6.7 | 2.5–2.7 | 1.2–1.3 |
| Nibble tables with 128-bit shuffles, no bounds checks | 2 | 11.1–11.3 | 3.5–3.7 | 1.3 |
| ISA-L | 1 | 22.4 | 6.3 | 2.3 |

Commit 8d6ede1 has the variants, in `benchmarks/experiments`, and 0658580 the forced inlining. Unrolling
by hand gains about 10% for 8 outputs; we did not triple the fill code for it.

In cache, the chosen kernel reaches 12.8, 4.8 and 1.6 GB/s at best, so instructions now limit it more than
memory does. For 2 outputs it executes about 160 vector operations and stores per 320 input bytes, where
in-lane shuffles need about 120 and no table stores. We expected the two variants with fewer operations per
output to win for 20 outputs. They did not, and we did not establish why.
A bit-plane piece format would avoid both shuffles and doublings,
but needs a second on-disk code; it was not built.

## Other findings

- Bit planes make a doubling almost free, and we expected 30% fewer instructions to win. The extra passes
  through the tables cost more than that.
- C2 removes the bounds checks only for a `static final` segment with a masked offset.
- One JVM must use one vector species. Beside 256-bit kernels, the 128-bit kernel fell to 0.1 GB/s.
- Code generated for each matrix was not tried, because repair matrices rarely repeat.
- AVX-512 without VBMI has no full byte permutation either, so it gets `HornerKernel`. No such processor
  was available to measure.
