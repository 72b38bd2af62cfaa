# One repair downloaded three sub-blocks too many

Status: open

`ProductMatrixTransferTest.routineRepairReportsBadSourcesAndReusesTheOtherContributions` failed once on a busy machine: 9.02 pieces instead of the usual 8.67, against a bound of 8.78. The repair itself was correct. The bytes fit a second plan that took one new source instead of one more sub-block from an old one. 160 repetitions on two cores did not repeat it, and the cause is not known.

The bound was raised, and restored after a review.
