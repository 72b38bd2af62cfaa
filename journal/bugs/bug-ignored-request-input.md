# Parts of a request were silently ignored

Status: fixed

## Symptom

Found by the tester of the S3 clients (a model), and the further cases by the tester who checks a record of requests (a model). DeleteObjects with `<Key>a<Unknown>b</Unknown>c</Key>` returned 200 and deleted `ac`. A second `Key`, content after the root, and the first of two equal trailers were ignored too. A malformed `Range` with a comma got 501, and `If-Unmodified-Since` before 1970 counted as absent.

## Cause

Each operation checked the children of containers, but nothing checked leaves, repeats or the end of the input. The date parser's negative result stood for "absent".

## Fix

The accessors of `XmlElement` reject whatever their caller would ignore, so no operation can forget it. Repeated trailers are rejected, and the two headers are parsed exactly.

## Cost

Such requests now fail.

## Test

`RequestDocumentTest` and `AwsChunkedStreamTest` failed with the fix disabled. A first test of the trailers passed without the fix, because its longer body was cut at the signed length.
