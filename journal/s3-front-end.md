# S3 front end: S3Proxy or handlers on Jetty

## Problem

The gateway must keep its memory independent of object size under concurrent whole-payload-signed PUTs, commit nothing before the payload is verified, accept any valid key, and refuse what it does not support. The starting plan was to embed S3Proxy 4.4.0.

## Options

| Option | Finding |
| --- | --- |
| Embed S3Proxy | Read in its source, not run. When `x-amz-content-sha256` is a hash, `S3ProxyHandler` reads the whole body into one array before it authenticates the request. `v4MaxNonChunkedRequestSize` bounds that array by refusing larger requests. So either memory grows with the object, or a valid PUT fails. The logic is inline in a 10,262-line class; changing it means a fork. |
| Handlers on Jetty (chosen) | The signature covers the *declared* hash, so it is checked from the headers alone. The body then streams to hosts while it is hashed, and the metadata commit follows the comparison. A mismatch leaves unreferenced pieces, which are collected. The AWS SDK stored and restored 1 GiB in single requests with `gateway_memory_mib` 64. |

The cost is our own Signature Version 4, `aws-chunked` decoder and CRC64NVME. The tests therefore sign with the AWS SDK's signer, in five payload modes, and real clients run against a real cluster. All five clients passed without a change to the gateway.

Routing is an allowlist of query parameters and headers. With a denylist, an unknown subresource such as `PUT /key?retention` would fall through to PutObject and overwrite the object with an XML document.

## Wrong guesses

- **Jetty's most lenient URI mode accepts any key.** It does not: `HttpURI` throws for `/b/../../x` and for `%00` before the compliance mode is consulted. `OpaqueTargetConnectionFactory` presents the target as a query string instead. It extends a class in Jetty's `internal` package; `keepsUnusualKeysDistinct` detects a breaking upgrade.
- **Prefetch may take any free memory.** By arithmetic, nine stalled downloads with four 7.5 MiB chunks each fill the default 256 MiB of client buffers. Prefetch now stops at half of them, which raises that number to about 21. [Sharing a gateway's memory](gateway-memory.md) covers more stalled clients.
- **UploadPart can fetch the upload to validate it.** That reply listed every part, so an upload cost the square of its part count. The request now omits the parts. Found by reading, not measured.
- **An allowlist of `x-amz-*` headers ignores nothing.** A PUT with `Content-Range` replaced the whole object, and CreateBucket's configuration, unknown XML elements and checksums on requests without a body were ignored. These were found by reading; trying every field of the SDK's model found no more.
- **A checksum header on a GET can be refused.** The Java SDK sends the CRC32 of the empty body. It is now verified.
- **The AWS CLI's copies worked.** Only a multipart copy had been tested. Version 2.36 adds `x-amz-object-annotation-directive` to CopyObject, which the allowlist refused. New client defaults are the standing cost of an allowlist, so `scripts/test` now runs real clients.

## First profile

The first `bench client` run stored large objects at about 70 MiB/s, the worst gap. The guess was the disk. A second VM contradicted it: `dd conv=fsync` wrote 976 MB/s there, and 16 MiB PUTs reached only 48 MiB/s with the cluster on tmpfs. That VM showed 23% steal time and ran under Flight Recorder, so the two runs are not comparable and the cause is not isolated.

| Workload, with warm-up | Observation on the second VM |
| --- | --- |
| 4 KiB, 92 s | CPU: metadata 192 s, gateway 138 s, benchmark client 73 s, hosts 31 s. The gateway's profile is flat: the top method has 2.6% of the samples. After one minute, C2 compilation was still a third of the gateway's and the metadata nodes' CPU time, so the warm-up is too short for a steady state. |
| 16 MiB, 83 s | Hosts spent 60 s in the kernel and 10 s outside it. Gateway samples: 29% GCM decryption, 24% `VectorKernel.multiplyTwoRows`. Its two piece I/O threads were its busiest application threads. Collection paused it for 4.9 s, up to 832 ms at once; plaintext arrays were 39% of its allocation. |

[S3 throughput](s3-throughput.md) continues from here.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/s3-compatibility.md) explains the model.

- A write starts when its shard first hears of it, which is one round trip after its headers arrive. A multipart upload starts with its CompleteMultipartUpload.
- A write is dropped if its client has disconnected before the commit.
- An overtaken write starts again if the bucket is versioned, if either write is conditional or a copy onto its own key, or if the shard has written 262,144 keys meanwhile. After 20 attempts it gets 503, and sooner on a half-closed connection.
- Any write that spans a metadata restore may start again too. An upload gets 503 if it stored chunks before the restore and records them after it.
- An abandoned write can therefore prevail only if it starts, or starts again, after the next one, and the gateway has not seen the disconnection.

A proxy hides the disconnection if it keeps its connection to the gateway open:

| Proxy | Hides a disconnection | Use instead |
| --- | --- | --- |
| nginx 1.22 | With `proxy_request_buffering off` | The defaults `proxy_request_buffering on` and `proxy_ignore_client_abort off` |
| HAProxy 2.6, `mode http` | Without `option abortonclose` | That option, or `mode tcp` |
| HAProxy 2.6, `mode http` | Even with that option, if the client has pipelined a large request behind the write | `mode tcp`, or clients that do not pipeline |
