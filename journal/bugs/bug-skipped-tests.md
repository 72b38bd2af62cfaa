# CI could skip tests silently

Status: fixed

Found by a review of the tests (a model).

## How it showed

Three host tests were skipped without ext4, xfs or `RWF_NOWAIT`, one test without root, and the real clients without `micromamba`. One condition was the result under test: a non-blocking read that never worked would have skipped its own test. A missing Chromium already failed CI.

## Fix

The host tests run on every file system. They require an uncached write, an eviction and a non-blocking read only on ext4 and xfs, because others need not support them; those affect only latency.

`scripts/test` lists every skipped test that is not an expected failure. With `CI` set, it fails for one, and without the real clients.

## Cost

CI needs root and `micromamba`.

## Test

`scripts/list-skipped-tests` exited with 1 for the report of a disabled test, and with 0 for that of an expected failure.
