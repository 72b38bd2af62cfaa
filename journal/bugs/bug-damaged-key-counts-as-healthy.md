# A chunk with a damaged key counted as healthy

Status: fixed

Health counts pieces. A chunk whose wrapped key cannot be unwrapped has no readable byte, but had health 30 until three repairs had failed.

| Option | Result |
| --- | --- |
| Check the key when the record is applied | Replicas would depend on their credentials, and it misses records that are already stored. |
| Mark the chunks that audits sample | Audits skip such a chunk, but sample only about 70 million pieces a day of 9 billion. |
| **Unwrap every key in the scan of a collection pass** | Chosen. It reads no further record. At the measured 4.5 µs per key, it costs 0.4 cores for 300 million chunks and hourly passes. |

The chunk then counts as unavailable, as after repeated checksum mismatches, so `status`, `loss` and `files --unavailable` show it. The mark is the leader's own: a new leader sets it in its first pass, within 10 minutes.

The fault can be the node's master key. The mark therefore withholds no chunk from repair, the next pass removes it if the key unwraps, and a shard marks at most 1,000 chunks.
