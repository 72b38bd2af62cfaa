# The history checker still excuses more than the guarantees do

Status: open

Found by a review of the tests and the journal (a model).

These remain, for lack of time. None is a known defect of the system, so no failing test shows them.

- No rule covers latency below the runner's 300 s, undetected bad pieces, `safe` after silent damage, or a missed `stale_health`.
- A failed request is excused if a fault of its gateway, or a lost majority, overlaps any part of it.
- During any metadata or scheduler fault, any shard's silence is accepted, and reports are not compared.
- Two shards that are starved at the same health excuse each other.
- Writes are assumed for lost host processes, and for adoptions on killed hosts.
- The system labels the purpose of its reads, and reports its own queue.
- The read-back of large scenarios is a sample, and an existing cluster is checked only for `exact_read`.

A chunk that a scenario's own event takes below 10 pieces is rightly not counted as lost: no guarantee covers it.
