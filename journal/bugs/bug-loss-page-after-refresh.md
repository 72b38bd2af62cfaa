# The Loss view shows "None." while files are unavailable

Status: fixed

## Cause

The view keeps its page token in the browser's history state, and Refresh sent it again. A token is a position in the list of unavailable files. Once the files after it were readable or deleted, the page was empty, and an empty table reads "None.". No link led back to the first page.

The report also cut its ranking of hosts at 20, and no field told a complete ranking from a truncated one.

## Fix

Refresh restarts at the first page. That alone is not enough: Back, a reload and a full last page also lead to an empty page. So every later page links to the first, and an empty one says that no file follows the previous page, as does `loss --after`.

The report ranks 21 hosts, returns 20 and sets `truncated`, which the dashboard and `loss` print. Comparing the last cumulative count with `recoverable_files` was rejected, because both are rounded estimates. The limit stays, because each rank costs a pass over the sample.

## Test

`DashboardIT.lossRestartsAtFirstPageAndReportsTruncatedRanking`.
