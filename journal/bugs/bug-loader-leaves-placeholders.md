# The scenario loader left placeholder pieces unmarked

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

The two replay scenarios failed `durable_upload` at time 0 in 6 of 12 runs. They had then been changed to one chunk per file, and the loader had not.

## Cause

A chunk below 20 pieces is loaded with placeholder locations, which can be marked unreadable only once its file is saved. A large file committed them batch by batch, and wrote pieces in between. An audit took them for lost pieces and quarantined a host, the shard refused the next batch, and the loader retried without aborting its first upload, whose placeholders stayed.

## Fix

A file with placeholders is appended only after all its pieces are written, and marked at once. A failed upload is aborted. A batch of small files marks those that were saved before it retries. The replay scenarios have their original files and duration again. The figures in `returned-pieces.md` were measured with one chunk per file.

An audit can still meet a placeholder in the few metadata calls between commit and mark. Storing real pieces instead does not work: a marked piece that verifies counts again.

## Cost

The loader holds the locations of one such file in memory.

## Test

`ScenarioIT.drivesExternalCluster` has the shard refuse the last batch of a file once. It requires that no chunk is committed while pieces are written, and that none of the first attempt remains. It passes, but was not run against the old loader. The restored `replay-kept` passed its one run; `replay-discarded` was not run.
