# The product-matrix code and its kernels

## Problem

After a mass outage the hosts' uplinks were 93% busy, because Reed–Solomon downloads 10 pieces to rebuild
one. The product-matrix code of Rashmi, Shah and Kumar downloads 2, with the same storage. But its generator
is dense: 180 products per data byte, against 20. Uploads and restores had to keep 85% of their rate.

Times are CPU milliseconds for a chunk of 7.5 MiB on a Zen 5 VM; AVX2 is `-XX:UseAVX=2` on the same machine.
Other jobs shared the cores, and runs differed by up to 50%. A figure is the fastest of 10 slices of 25 ms,
unless stated otherwise.

## Factored matrices

`CodingProgram` runs a sequence of small matrices on 2 KiB of each row at a time.

| Operation | Steps | Products per position | With one dense matrix |
| --- | --- | --- | --- |
| Encode 20 pieces | 19 matrices of 9 × 9, then 9 of 20 × 18 | 4,779 | 16,200 |
| Decode 7 pieces | The same 19, then 9 of 7 × 18 | 2,673 | 5,670 |
| Rebuild 1 spare piece | 9 × 18 | 162 | 162 |
| Rebuild 2 | Solve for the targets' mutual contributions, then 9 × 18 each | 362 | 612 |
| Rebuild 6 | The same | 2,262 | 4,212 |

The same system tells the planner whether a choice of sources works. For 2 to 8 targets, 0.36% to 0.44% of
20,000 random choices were singular, and none for one target. The check takes under 10 µs for up to 4
targets, 38 µs for 6 and 127 µs for 8.

Kernel rows are now an array and an offset. They read received buffers and write into the pieces that are
then sealed, so nothing is copied.

## AVX-512

A C loop of two `vpermb` and one `vpternlogd` reached 190 billion byte products per second on one core. So
100 million products need 0.53 ms, and the matrices of an encoding 2.2 ms.

Milliseconds per 100 million products in cache, median of 5 slices, one run each:

| Outputs × vectors per pass | 9 × 9 | 20 × 18 | 9 × 18 | 20 × 10 |
| --- | --- | --- | --- | --- |
| 4 × 2, prefetching in every call | 1.79 | 1.52 | 1.79 | 1.53 |
| 4 × 2, no prefetch | 1.59 | 1.17 | 1.52 | 1.36 |
| The same, tables without bounds checks | 1.77 | 1.12 | 1.35 | 1.20 |
| The same, no bounds checks at all | 1.33 | 0.91 | 1.22 | 0.98 |
| 5 × 2 | 1.35 | 1.24 | 1.24 | 1.27 |
| 4 × 4 | 1.44 | 1.16 | 1.30 | 1.07 |
| 5 × 4 | 1.29 | 1.19 | 1.21 | 1.31 |
| **Chosen:** 3 × 4 | 1.12 | 0.88 | 0.96 | 1.21 |

Three outputs divide 9, and four vectors halve the table loads. With them an encoding's matrices take 4.7 ms
out of cache instead of 5.2, which is 2.1 times the limit. In cache the kernel is at 1.7 to 2.1 times the
limit. Java offers neither aligned arrays nor GFNI.

Tiles of 1, 2 and 4 KiB took 5.1, 4.7 and 4.9 ms, which is within the noise, and tiles of 16 KiB 6.9. We
expected prefetching each tile to help, as it does for Reed–Solomon. It gave 4.9, and 5.2 with the outputs.

## AVX2

`HornerKernel` took at most 12 inputs. It now adds the results of batches of up to 12.

| Variant | 20 × 18, per 100 million | Encoding's matrices | Reed–Solomon, 10 to 8, against the old kernel |
| --- | --- | --- | --- |
| 24 inputs share their doublings, in one loop with a branch | 2.8 | 14.8 | 1.16–1.20 |
| The same, with the first 12 inputs' loop unchanged | 1.9–2.0 | 11.1–11.4 | 1.14 |
| **Chosen:** separate batches | 2.2–2.4 | 11.5–12.7 | 1.08–1.12 |

Sharing the doublings saves 27% of the operations for 18 inputs, but gained only 1% to 12% of an encoding,
for a second set of tables throughout the kernel.

## What Reed–Solomon pays

Its time against the old kernels, alternating in one JVM, for 2 to 20 outputs:

| Piece | AVX-512 | AVX2 |
| --- | --- | --- |
| 64 B | 0.3–0.7 | 0.9–1.1 |
| 410 B | 0.9–1.0 | 0.9–1.1 |
| 6.4 KiB | 1.0 | 1.0–1.1 |
| 640 KiB | 0.9–1.1 | 1.1 |

Row offsets first made the scalar path 2.3 times slower, which rows under 128 bytes took. Those rows are now
padded for the vector kernel.

## Warm-up

`CodecWarmup` encodes, reads and repairs 100 small product-matrix chunks between its Reed–Solomon calls.
Times of the first full-size calls, half a second after it, in two runs:

| | Warm-up, CPU s with compilers | First encoding | First repair of 2 | Next 9 repairs |
| --- | --- | --- | --- | --- |
| AVX-512, Reed–Solomon only | 2.3, 2.5 | 44, 55 | 34, 33 | 4.4, 4.4 |
| AVX-512, **both codes** | 3.7, 3.4 | 17, 16 | 4.4, 3.8 | 3.4, 3.5 |
| AVX2, Reed–Solomon only | 2.3, 2.6 | 175, 128 | 24, 37 | 6.2, 8.6 |
| AVX2, **both codes** | 4.5, 4.6 | 38, 34 | 6.7, 7.2 | 6.0, 6.6 |

Twenty chunks saved about 0.5 CPU seconds, and made the first calls a third to a half slower.

## Uploads and restores

`wimbrel bench codec`, for a chunk of 6.25 MiB, one run. Cells are product-matrix / Reed–Solomon, and include
encryption and the checks.

| | AVX-512 | AVX2 |
| --- | --- | --- |
| Encode 30 pieces | 11.9 / 5.9 | 20.0 / 14.7 |
| Read the data pieces | 3.0 / 1.7 | 5.1 / 2.7 |
| Read with 7 data pieces missing | 6.3 / 2.6 | 10.8 / 5.2 |
| Read 64 KiB of a missing piece | 0.3 / 1.7 | 0.7 / 2.9 |
| Rebuild 1 piece | 0.6 / 1.9 | 1.3 / 2.8 |
| Rebuild 2 | 1.3 / 1.6 | 3.3 / 3.1 |
| Rebuild 5 | 4.1 / 2.3 | 10.3 / 5.5 |

`bench client` with 64 MiB objects, in MiB/s, alternating with c54e3a56 on 8 cores of a machine with a load of
45 to 105. The runs vary too much to confirm the target of 85%.

| | PUT, c54e3a56 | PUT, 10447bb3 | GET, c54e3a56 | GET, 10447bb3 |
| --- | --- | --- | --- | --- |
| AVX-512 | 250, 88, 199 | 256, 186, 255 | 3,633, 1,569, 1,617 | 1,704, 2,129, 1,633 |
| AVX2 | 203, 195 | 134, 160 | 2,352, 2,535 | 1,809, 1,583 |

So we patched one build to switch the code between phases of 1 GiB, on one cluster. Cells are the medians of 3
PUT and 19 GET phases, product-matrix / Reed–Solomon.

| | MiB/s | CPU ms per 7.5 MiB, all processes |
| --- | --- | --- |
| PUT, AVX-512 | 169 / 188 | 154 / 155 |
| GET, AVX-512 | 1,762 / 1,777 | 28.0 / 28.1 |
| PUT, AVX2, at a load of 240 | 139 / 141 | 162 / 169 |
| GET, AVX2, at a load of 240 | 1,193 / 1,122 | 28.9 / 29.9 |

`bench codec` predicts 3 to 6 ms more for the product-matrix code. We did not establish why these runs show
none. Single PUT phases ranged from 97 to 274 MiB/s.

We suspected that a direct read's [second decryption](piece-format-2.md) slowed restores. But in that cluster
86% to 97% of the reads decoded at least one piece, with either code, so they needed the ciphertext anyway.

The planner [caused those decodings](download-plans.md#mistakes). After its correction, `bench client --sizes-kib 4,65536 --phase-mib 2048` alternated with c54e3a56 on an idle VM with 32 cores:

| | c648a431 | c54e3a56 | Ratio of medians |
| --- | --- | --- | --- |
| PUT of 64 MiB, MiB/s | 420; 155; 163 | 164; 143; 154 | 1.06 |
| GET | 4,198; 4,077; 4,086 | 1,720; 4,834; 4,519 | 0.90 |
| PUT, AVX2 | 444; 144; 148 | 136; 218; 145 | 1.02 |
| GET, AVX2 | 2,584; 4,262; 4,591 | 4,190; 2,703; 4,585 | 1.02 |
| PUT of 4 KiB, requests/s | 1,137; 1,200; 1,273 | 1,141; 1,357; 1,220 | 0.98 |
| GET of 4 KiB | 3,886; 4,213; 4,638 | 5,121; 4,374; 4,462 | 0.94 |

The runs of one build differ more than the builds do. Large GETs last only half a second.

## Not built

One dense matrix would decode a single data piece with 810 products instead of 1,701, and save about 1 ms.

Points in additive pairs would allow one step of an additive FFT. We counted 13 products instead of 18 in the
last stage, only for uploads, and with more passes over the temporary rows.
