# Where the time of an outage goes

## Problem

A report gave the time to safety and `limit_s`, but not the cause of the difference. The table of the [baseline](full-size-baseline.md) took three scripts outside the product. One replayed the history a second time and ignored churn, so it ended 1 s before the checker. Another sampled machines once a second, which cannot resolve an emergency of 5 s.

`limit_s` also assumes that any host can serve any chunk, and that each chunk needs ten pieces. The first is wrong on skewed links, and the second for the product-matrix code.

## Phases and resources

The checker's model already follows every chunk, so the phases come from it, and the last chunk's time equals the time to safety. Links and resources are events in the history, so a distributed run needs no further tool and no common clock.

- **Links.** A counter in the hosts' data path would count a byte when it is queued, not when it is delivered. The kernel's TCP counters cost the data path nothing, so they stay, now per host and every 250 ms. One sample reads at most 2,500 connections.
- **The tail.** Naming a late chunk's longest step would nearly always blame the queue. The report names the step that exceeds its median the most.
- **Mistake.** A chunk that became safe, and was at risk again while a host process restarted, had that time counted as its commit. In one generated scenario this gave `commit` for 71 of the last 94 chunks. Such time now counts as `later_fault`.

The first report of `limits/outage-400.json`, with Reed-Solomon and the old repair engine on 8 cores, showed the ramp-up at once. In tenths of its 16.0 s, the fast uplinks were 15, 17, 46, 74, 98, 95, 97, 100, 98 and 48% busy.

## The plan limit

Each chunk at risk may mix its plans and sources, and the busiest link sets the time. That is a linear program with 300,000 repairs and 5,000 links.

| Option | Result |
| --- | --- |
| An exact solver | One column per set of sources is feasible only for small cases. The tests use it as their reference. |
| A greedy assignment | Not built: it is an upper bound on the optimum, so a good run could beat it. |
| One price for all links' time | A valid bound in one pass, but 20% too low at full size, and up to 83% in the small cases. |
| **A search for the links' prices** | Every step is a valid bound. It stops when a feasible solution is within 1%. |

At full size the search took 202 iterations, and 4.4 s on a busy machine of 16 cores. Forty random small cases took 9 to 3,734 iterations, and all were within 2% below the simplex solution.

A constant 3 s for detection would not be a bound: detection can be faster, and chunks at the threshold are under repair before the outage. So the limit adds the measured time of the first detection, and only for chunks that needed no repair before.

| Scenario | Code | `limit_s` | `plan_limit_s` |
| --- | --- | --- | --- |
| `limits/outage-400` | Reed-Solomon | 12.6 | 9.4 |
| `replay/local-400` | Product matrix | 13.4 | 5.3 |
| `replay/local-1000` | Product matrix | 54.4 | 20.5 |
| Generated, seed 8: links of 7.7, 1.7 and 0.4 Mbit/s | Both | 8.6 | 7.5 |

The limit leaves out uploads, clients, headers and round trips. It counts a `hosts_slow` cap only if that lasts from the outage to the end of the run.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/scenarios.md) explains the model.

| `passed` | There are no `violations` and no `errors` |
| `violations` | Every violation, up to 100,000 of each kind |
| `guarantees` | `{checked, violations}` for each guarantee |
| `max_inversion_s` | The longest that a less healthy chunk had been known when another started |
| `time_to_safety_s` | From each outage until no recoverable chunk has fewer than 20 pieces, or `null` |
| `outages`, `usage` | [Where the time went](../docs/scenarios.md#where-the-time-went), for each outage and for the whole run |
| `detection_s`, `drain_s` | The longest time until an outage was detected, and fully repaired |
| `read_p99_ms`, `upload_p99_ms`, `restores` | Latency from the intended send time; the last splits reads by phase of the outage |
| `traffic` | `moved_bytes`, and the `wasted_bytes` among them that no completed work needed, protocol overhead included |

### Where the time went

The command prints these keys of each outage as tables, and `report.html` plots them. Times count from the outage.

| Key | Meaning |
| --- | --- |
| `limit_s` | 3 s, plus ten pieces for each of the `chunks_at_risk` over the sum of the surviving links |
| `plan_limit_s` | The least time in which each chunk's own sources can send what its code needs, to about 1%. It adds the measured detection for chunks that needed no repair before. It ignores clients, and only a host that returns or a deletion can beat it. |
| `safety`, `full_health` | The time, the bytes that hosts sent and received, and the pieces built until then. Full health means that nothing needs repair. |
| `chunks.phases` | When 50%, 90% and all of the chunks at risk were known, granted, had a first piece stored, and were safe |
| `chunks.tail_causes`, `chunks.last` | For the last 10%, the step that exceeded its median the most: `later_fault`, `detection`, `queue`, `retry`, `first_piece` or `commit` |
| `usage.links` | For each link rate, the use of uplinks and downlinks until 90% were safe, and in steps of `step_s` until all were |
| `usage.roles` | The CPU, disk and network use of each role's median process and of its machine |

Links are sampled every 250 ms from the kernel's TCP counters, so they count payload only, and a downlink can briefly exceed 100% while socket buffers fill.
