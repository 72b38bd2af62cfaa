# The main job at full size, with the product-matrix code

## Questions

One machine cannot answer these, because it has neither 5,000 links nor real TCP with latency.

1. On 20 host machines: do 18 short reads per repair fill real links with round trips of 20 to 160 ms, and do all steps of the large run work, including a power loss?
2. On 500 machines: how long do the three outages take, and what limits them once 133 workers share 5,000 hosts? [The baseline](full-size-baseline.md) took 106.4 s.
3. On 70 host machines: why do a quarter of the repairs at 19 pieces still take whole pieces at full size, while the slow links have room? A trace of the surveys needs many workers and real TCP.
4. On 500 machines again: what do the three outages take without the profiler, with batched control messages and the faster detection?
