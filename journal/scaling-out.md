# Repairing real pieces on 10 and on 83 machines

## Method

Two clusters ran at the same time on one-core VMs, with the default 768 KiB pieces, one run each, at commit d6da87b or shortly after. Each VM ran one worker with `worker_memory_mib` 256 and two host processes, of 8 and 3 hosts. Three two-core VMs per cluster ran the metadata nodes and schedulers. Traffic between VMs passes through tunnels that use the VM's core, and processors differed by up to a factor of two.

Each VM uploaded 450 MiB over S3. With repair paused, every 3-host process was killed, which took 27% of the hosts. Times are from `repair resume`, with workers that had never repaired, and are accurate to about 3 s.

| Workers | Hosts | Chunks repaired | Drain | Chunks/s | Per worker |
| --- | --- | --- | --- | --- | --- |
| 10 | 110 | 596 | 24 s | 25 | 2.5 |
| 83 | 880 | 4,917 | 41 s | 120 | 1.4 |

That is 58% of linear, against a target of 80% from 10 to 200 machines. It was not profiled. In the larger run 1,288 repairs were in flight 6 s before the end, and the last 20 unsafe chunks took over 30 s although they started early. That points to the slowest VMs: a repair waits for its slowest host, and each worker started as many repairs as its memory allowed.

## Failures at peak load

On the larger cluster, all processes on 16 VMs were then killed. Twelve seconds later, with about 1,000 repairs in flight, so were the first metadata node and two of the three schedulers. The remaining 67 workers repaired 3,300 chunks in about 22 s, or 2.2 per worker and second, so cold code may explain part of the first result. A light S3 load of 133 requests saw no error and no wrong byte, and `fsck` found no mismatch. Only client-visible behaviour was checked.

## Not done

The plan was 95 worker and 95 host machines. Workers shared the host machines instead, and neither 200 nor 1,000 machines were run.
