# No run at 1,000 machines has a checked history

Status: open

Found by a review of the journal (a model).

Both [1,000-machine runs](../emergency-run.md) ended without a checked history. The runs with 300 million chunks had no pieces and no maintenance. Backup and restore at that size, and metadata beyond the page cache, are unmeasured. One machine cannot repeat any of these, so nothing was attempted. This is missing evidence rather than a known defect, and no test can show it.

## The failed order check

One [full-size benchmark](../control-plane-throughput.md) counted 1,190,267 overtaken chunks, and its check then exempted one commit per slot for 2 s after an outage.

By reading, that exemption is within the guarantee. `priority_order` concerns starts, and allows 60 s. The benchmark sees only commits, and each slot can hold one repair that started before the outage was known. A single such commit makes every less healthy chunk count as overtaken. That this happened in the failed run remains an inference.
