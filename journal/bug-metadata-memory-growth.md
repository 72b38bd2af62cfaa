# The growth of a metadata node's memory is only partly explained

Status: open

Found by a sustained run (a model): the leader's resident size was still rising after 30 minutes, at 1,143 MiB, and each snapshot load added 2 KiB of native memory.

The block cache of 512 MiB fills gradually, and the heap may use half of the machine's memory, which may explain the rise. Reading the store found no leak. Nothing was measured again, no crash is recorded, and no test shows a failure.
