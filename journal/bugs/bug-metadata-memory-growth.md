# A metadata node's resident memory keeps growing

Status: refuted

It is refuted for runs of up to 46 minutes.

Found by a sustained run (a model): the leader's resident size was still rising after 30 minutes, at 1,143 MiB, and each snapshot load added 2 KiB of native memory.

That run had no heap limit. [With a fixed heap](../sustained-operation.md#native-memory), allocated native memory stayed level, and only memory that `malloc` retains grew.

The one-hour soak of fefca08a ran five nodes with `-Xmx512m`, sampled every minute. Four of them ran for 46 minutes. From minute 16 on, they stayed between 440 and 525 MiB, and rose by 3 to 30 MiB. That soak has only about 300 chunks, so it tests faults and snapshots, not size.

The 2 KiB per snapshot load are not traced; one load per minute would add 1 GiB in a year. The block cache can grow to 512 MiB, and without `-Xmx` the heap to half of the machine's memory.
