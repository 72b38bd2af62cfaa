# Piece format 2

## Problem

Format 1 encodes and then encrypts, and checks a rebuilt piece with the CRC of the whole piece. The
[product-matrix code](product-matrix-code.md) needs more: ranges decoded from parts of pieces, a check for
any of 49 indexes, and later contributions that hosts compute without a key and could forge.
[The format](../docs/formats/piece.md) therefore encrypts first, and codes the tags with the ciphertext.

Times are on a shared Zen 5 VM, as in that entry.

## Naming a corrupt source

A coded tag proves that a decoded frame is wrong, but not which of 18 sources was. So each stored frame
needs its own tag.

| Option | µs per frame of 14,564 bytes, AVX-512 / AVX2 | Remark |
| --- | --- | --- |
| GMAC, through `updateAAD` | 4.9 / 3.8 | |
| **Chosen:** encrypt, and keep only the tag | 2.1 / 4.0 | `Cipher` rejects the same nonce twice in a row, so checking one frame twice needs an `init` between |
| A linear hash plus a pad, coded with the frame | Not built | Saves the 20 parity passes of an upload, about 2 ms, but is a MAC of our own |

Data pieces need no second tag, so an upload makes 30 passes of GCM, as in format 1. Their field stays, as
zeros: with the same positions in every piece, the kernels run across whole sub-blocks.

A direct read decrypts twice, once to authenticate the run and once into the output. With the copy from the
socket, it takes 2.0 ms per chunk, against 1.2 in format 1. Keeping the plaintext would need a second buffer,
or a second encryption whenever the run becomes a source.

Nonces are positions, which saves 12 bytes per frame and makes a rebuilt piece equal the original. Sealing
other bytes at one position would reveal the authentication key, so the fingerprint check comes first.

## Frame size

For a chunk of 7.5 MiB. Amplification is the bytes that the planner fetches per byte read, over 20,000 random
ranges. CPU times are from one run with AVX-512.

| Limit | Overhead | 64 KiB read | With 17% of pieces missing | 4 KiB read | Encode, ms | Read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4 KiB | 0.99% | 1.07 | 4.1 | 2.0 | 11.9 | 4.1 |
| 8 KiB | 0.59% | 1.13 | 4.4 | 2.9 | 13.4 | 4.0 |
| **16 KiB** | 0.41% | 1.23 | 4.7 | 4.6 | 11.9 | 2.6 |
| 32 KiB | 0.30% | 1.45 | 5.6 | 8.1 | 12.6 | 2.7 |
| A whole sub-block | 0.22% | 2.33 | 9.0 | 22.3 | 10.2 | 1.8 |

16 KiB is the smallest within 0.5% of overhead, and keeps the amplification below 6. The header is 0.19%.
A piece of 64 KiB, the smallest that uses the format, has 2.7% of overhead.

## Fingerprints

The check must be linear over GF(2^8), so that 90 values cover every sub-block and contribution. CRCs and
GHASH are not. The starting design evaluated a polynomial at a secret point of GF(2^128), which costs 16
products per byte on our kernels.

A random matrix needs no extension field. Each of its rows misses a given error with a probability of 2^-8,
so 9 rows give 2^-72 for 9 products per byte. A second, scalar stage reduces the 2,304 resulting bytes to 16,
and adds 2^-128. Eight rows would have exceeded the required 2^-64 by that term. The key is 40 KB of key stream.

| Rows, and outputs per kernel pass | ms for the 90 data sub-blocks |
| --- | --- |
| 10, in passes of 4 | 1.05 |
| **9, in passes of 3** | 0.7; 2.0 with AVX2 |

The expected fingerprints come from the dense generator, not from the program that rebuilt the piece, so a
wrong repair matrix cannot confirm itself. The bound needs a secret key: hosts see only encrypted
fingerprints. The kernels index tables by key bytes, which a process on the same core could observe.

A host finds the sub-blocks from the piece's length, and combines them, tags included. The worker clears the
tags and compares the fingerprints, which names a forger; see [contributions](contributions.md).

## Keys

Unwrapping the chunk key and deriving four keys takes 4.5 µs. The derivation includes the chunk id and length,
so frames need no associated data.

A Python implementation, written from the format's page with another cryptography library, produced the pieces
and digests of `StoredPiecesTest`.
