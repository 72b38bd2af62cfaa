# A scenario's report listed only five violations of each kind

Status: fixed

Found by a review of the test tooling (a model).

## How it showed

`violations` in `report.json` held the first five per message. The counts were right, but five failed reads with a known cause hid a sixth with another, and nothing said that the list was cut.

## Fix

`Findings` keeps 100,000 per message, and the next one says that the rest are only counted. The limit is per message, so that one frequent violation hides no other kind.

## Cost

A failed run's report can grow by about 30 MB per kind of violation.

## Test

`FindingsTest`. It requires 1,000 violations of one kind in the list. It was not run against the old code.
