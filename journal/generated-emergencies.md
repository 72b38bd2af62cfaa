# Faults with pieces large enough for both codes

## Problem

Generated scenarios had pieces of at most 16 KiB, and many fault scenarios have 2 KiB or less. None of those uses the product-matrix code, which needs 64 KiB. The worst faults of c54e3a56 also needed slow, uneven links under heavy uploads, which the generator did not draw.

Every fourth seed now draws pieces of 64 to 256 KiB with short last chunks, and three link classes, each 2 to 5 times slower than the one before. Uploads ask for 5 to 50% of the links. Whole providers leave, or an outage is [replayed](outage-replay.md), and one to four groups of sources turn slow or corrupt within 12 s. About half of the seed's process faults remain.

## Generated runs

Each ran for 75 s, on 8 cores of a busy machine. None violated a rule. The times include the process faults, and one restart of a host process can put most chunks at risk again.

| Seed | Commit | Chunks at risk | Time to safety, s | `plan_limit_s` |
| --- | --- | --- | --- | --- |
| 4 | c25e0915 | 225 | 48.8 | 7.7 |
| 8 | c25e0915 | 529 | 47.8 | 7.5 |
| 12 | c25e0915 | 392 | 62.9 | 11.4 |
| 16 | 01c67d62 | 136 | 25.7 | 4.5 |
| 20 | 01c67d62 | 132 | 16.7 | 3.9 |
| 24 | 01c67d62 | 201 | 20.3 | 4.5 |
| 24 | e56d3311 | 196 | 22.5 | 4.3 |
| 28 | e56d3311 | 196 | 24.1 | 4.8 |
| 32 | e56d3311 | 288 | 12.4 | 2.9 |
| 36 | e56d3311 | 121 | Not in 64 | 10.1 |
| 36 | ba1fedd5 | 109 | 33.5 | 9.3 |

- At c25e0915, a few slow repairs filled the cold workers' concurrency limits. In seed 4 they received two grants in 12 s, with 223 chunks at risk.
- At e56d3311 the loss is in the tail. In seeds 24 to 32, half of the chunks were safe after 6 to 8 s, and the fast uplinks were then mostly idle. Between 34 and 65% of the last tenth were late because of a second grant.
- In seed 36 at e56d3311, one transfer stored no piece for 58 s. Its lease expired, and the same worker got the chunk again. That is 2 s short of a `no_stall` violation. It did not recur in the second run, and was [fixed later](bugs/bug-regrant-resumes-stuck-transfer.md).

## Existing fault scenarios

These passed at 05e9d76c with `--set piece_bytes=65536 --set read_back_chunks=600`. Most of their chunks had the product-matrix code. The further changes keep them within a few GB.

| Scenario | Further changes |
| --- | --- |
| `returned/faults`, `provider-outages`, `evaded-audits` | None |
| `disk-faults` | 300 files, 1,000 chunks, `--rate-scale 40` |
| `host-scarcity` | 200 files, 800 chunks, 2 uploads per second |
| `unreliable-hosts` | 400 files, 1,200 chunks, 5 reads per second, `--rate-scale 3` |

The other fault scenarios with small pieces, among them `process-faults` and `restart-faults`, have not run with large ones. `short/both-codes.json` runs in the integration tests.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/scenarios.md) explains the model.

`run --set KEY=VALUE` replaces a key of the file: `--set config.erasure_code=reed_solomon` runs it with the other code. Only pieces of 64 KiB or more get the product-matrix code, and the report's `chunks_by_code` counts both.

`scenarios/soak.json` runs for an hour with full-size pieces, and needs 10 GB of disk. `generate --duration-s 3600` makes a soak, which with pieces of at most 2 KiB needs about 3 cores, 8 GB of memory and 4 GB of disk. Independently, a third of the seeds each draw 16 KiB pieces, limited disks and five metadata replicas. Up to 240 s, every fourth seed is instead an emergency on slow, uneven links, with both codes, heavy uploads, and sources that turn slow or corrupt. It needs up to 10 GB of disk.
