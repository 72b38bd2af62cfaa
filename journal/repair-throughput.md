# Repair throughput

`bench repair`, 10-of-14, 2 pieces lost, 20 hosts, second round, on an 8-core AMD EPYC VM. The targets
were about 240 chunks/s at 17 ms of CPU with 1 MiB pieces, and 13,400 chunks/s with 4 KiB pieces. Both
are missed, the first widely.

## Attempts

Rows are cumulative, and each lists all its runs.

| Change | 1 MiB: chunks/s | Worker CPU ms | Metadata CPU ms | 4 KiB: chunks/s |
| --- | --- | --- | --- | --- |
| First version | 93 | 39.7 | 11.5 | 9,593 |
| Pool large buffers (`PieceBuffers`) and warm the data path; profiler attached | 95 | 21.5 | 14.5 | 10,172 |
| The benchmark polls less often | 214, 92 | 19.2, 27.9 | 6.7, 9.9 | 11,066 |
| Transparent huge pages | 89 | 26.7 | 8.9 | 11,577 |
| Larger commit batches and other control-plane work | 188, 92, 85 | 19.7, 26.1, 26.7 | 5.9, 8.0, 10.6 | 12,753, 12,648, 11,923 |

The pool exists because up to 1 GiB of pieces is in flight, which outlives a young collection. A pooled
buffer cannot receive a late response: the connection acquires it when a response begins and hands it
over only when complete, and an upload withdraws its requests before it releases their buffers.

The benchmark itself was a cost: it read every shard's status linearizably each 20 ms.

## Profile with 1 MiB pieces

The rate is bimodal, and follows host CPU: 6 to 8 ms per chunk in fast runs and about 18 ms in most slow
ones. In a slow run the one log-writer thread of the one host process is about 80% busy, almost all in
allocating and zeroing page-cache pages inside `pwrite`. We suspect that the VM faults in memory that it
has not used recently. That is why halving worker CPU did not change the rate.

| Worker | Share |
| --- | --- |
| JIT compilation | 24% |
| `recvfrom` | 13% |
| Reed-Solomon | 11% |
| gRPC | 10% |
| AES-GCM decryption | 9% |
| Copy from the socket buffer | 4% |

A round of 438 chunks is too short to compile the control plane: compilation is 43% of metadata CPU.

With the default 10-of-30 and 8 pieces lost, two runs cost 21 and 22 CPU seconds per rebuilt GiB at
about 30 chunks/s, against a roofline of 1.4 before disk. The log writer was again the busiest host
thread, and metadata nodes took a quarter of the CPU time.

Not tried: direct or parallel log writes at hosts, and receiving into the decode buffer without a copy.
