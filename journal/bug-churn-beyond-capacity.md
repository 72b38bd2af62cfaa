# Chunks are lost when churn exceeds the capacity for repair

Status: open

Found by a developer (a model); the runs are in [sustained operation](sustained-operation.md). With 2.8 of 200 hosts failing for good each second, two cores completed 350 to 1,000 of the 4,400 repairs per second that were needed, and chunks were lost.

No order of repairs saves every chunk while pieces vanish faster than they are rebuilt. No fix was attempted, and the scenario was not rerun. [The slow start of new workers](bug-read-bound-under-faults.md) can only make its first seconds worse.

`MovesUnderChurnTest.noChunkIsLostWhileHostsFailFasterThanRepairsFinish` is expected to fail.
