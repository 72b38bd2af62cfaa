# The AES-GCM provider

## Problem

A 10-of-14 repair opens 10 pieces and seals 2. To reach the repair targets, all processes together may
spend about 0.18 ms on it with 4 KiB pieces, and 12 ms with 1 MiB pieces. `bench codec --piece-bytes B`
measures the codec's share, from key derivation to sealing. On Zen 3, in one run each:

| Piece | Open 10, rebuild, checksum and seal 2 | Seal and open one |
| --- | --- | --- |
| 64 B | 9.9 µs | 1.5 µs |
| 4 KiB | 36 µs | 3.9 µs |
| 1 MiB | 5.7 ms | 0.69 ms |

So the fixed cost is 10 µs per repair, and the cipher is about 70% of the rest.

## Options

Microseconds to encrypt / decrypt one frame in cache, with `Cipher.init` and associated data, one run each.
The Zen 5 machine was loaded. `CipherExperiment` in commit 8d6ede1 is the program.

| Processor | Provider | 184 B | 4,152 B | 64 KiB |
| --- | --- | --- | --- | --- |
| Zen 3 | **Chosen:** the JDK's | 0.64 / 0.52 | 2.0 / 1.7 | 19.6 / 19.8 |
| | Conscrypt 2.9.0, arrays | 0.68 / 0.76 | 1.5 / 1.5 | 15.6 / 14.6 |
| | Conscrypt, copying through direct buffers | 1.5 / 1.3 | 1.9 / 1.9 | 13.7 / 15.7 |
| | Amazon Corretto Crypto Provider 2.5.0 | 0.56 / 0.60 | 2.2 / 1.7 | 18.9 / 21.5 |
| Zen 5 | The JDK's | 0.84 / 0.79 | 1.4 / 1.3 | 5.8 / 5.3 |
| | Conscrypt, arrays | 0.71 / 0.64 | 1.2 / 1.1 | 7.4 / 7.1 |
| | Conscrypt, copying through direct buffers | 1.4 / 1.7 | 2.4 / 2.4 | 11.0 / 10.5 |

CRC32C takes 0.03, 0.21 and 3.0 µs on Zen 3.

We expected a native library to halve the cost on Zen 3. Conscrypt would save about 1 ms per large repair
there, and 4 µs per small one, but cost a third more on Zen 5. That does not justify a 7 MB native
dependency and a choice by processor. No provider has a much lower fixed cost.

The JDK derives its GHASH key again for each frame. Avoiding that would mean assembling GCM ourselves,
which we rejected. The AES key schedule is already reused within a chunk, and nonces come from a buffer.
