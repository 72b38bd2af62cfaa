# Two acknowledged PUTs that stored nothing

Status: fixed

It is fixed before any release.

Both were found by reading how [append keys and virtual hosts](../keys-and-buckets.md) interact with older mechanisms, and each has a test that failed without its fix.

## An append key superseded another key's write

A write that started earlier and commits later succeeds without effect, as if it had been overwritten. If the later write came from an append key and found the name unused, that key had in effect overwritten the other's object. Its outcome depends on whether the name is used, so it now counts as conditional, and the earlier write starts again. Test: `WriteOrderTableTest.writeOfAnAppendKeySupersedesNoOtherWrite`.

## The readiness path hid an object

`/-/ready` is no valid bucket, so the gateway answered it before any S3 routing. With a virtual host it is an object key, and a PUT got 200 from the readiness handler. A signed request now always reaches S3. Test: `KeyAccessTest.takesBucketFromHostBelowDomain`.
