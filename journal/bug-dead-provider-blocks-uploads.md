# A lost chunk keeps a dead provider registered, which stops uploads

Status: open

Found by the tester of [the refusal of uploads at one provider](bug-upload-depends-on-one-provider.md) (a model), in two runs. One of two providers of 24 hosts failed with the only pieces of a file. Uploads got 503. `host remove` refused because of the lost chunk, and `host drain` because only 24 hosts had space.

## Cause

Uploads now require a spread that the registered hosts could attain. A removal counts chunks that are already unavailable, and a drain needs 30 targets even for offline hosts.

## Why it is open

No fix has been tried, and there is no test yet. Permitting the drain of offline hosts may suffice. Deleting the file, adding hosts, or setting `max_pieces_per_provider` to 30 should resume uploads; none was run.
