# A streaming copy's uploads wait for the slots of its own downloads

Status: fixed

It is fixed by [admission](../admission.md).

Found by the tester of [the limits for small heaps](bug-stalled-requests-exhaust-heap.md) (a model), in one run. With a 128 MiB heap, `rclone copy --transfers 8` of 90 MB files took 94 s with one `RequestTimeout`, against 17 s before that fix. It succeeded.

## Cause

By reading, the eight GETs hold all of the bucket's slots and wait for their PUTs, until the idle timeout ends one. That took 1,024 transfers before, and should take 138 with 512 MiB.

## Test

`GatewayHeapTest.admitsUploadBesideBlockedDownloadsOfItsSubscriber` failed without the fix.
