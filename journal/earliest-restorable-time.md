# Deleting frees space

## Problem

A full cluster refused uploads 200 s after every file had been deleted, because one backup that was older than the files kept all trash. With shipped logs, every moment since the oldest backup really refers to that trash, so no exact reference check would free it.

## Options

These were compared by analysis; only the last was built.

| Option | Why not |
| --- | --- |
| Lower the redundancy of deleted chunks, as [before](space-pressure.md) | It frees at most half, needs a bisection of trash ages over all hosts, and weakens restores that it still offers. Deleted. |
| Take a backup, and delete the older ones | Tens of GB per step, and it gives up the whole window at once. |
| Advance whenever one host is low | One lying host would end the restore of deleted files. |
| **Halve the window while space refuses uploads** | Chosen. The step is a marker in the target, written only once a restore can pass it. |

Hosts measure trash ages late, so ages need a margin of two minutes. Halving alone would therefore never free recent trash. Below 20 minutes, a pass instead advances to the end of its own scan, after which no restorable moment has a chunk that the scan lacked, whatever its age.

## Result

40 hosts of 8 MiB were filled and emptied. Uploads resumed 91 s after the last deletion (one run), with no trash left. By design, 60 to 80 s of that wait for the fence.
