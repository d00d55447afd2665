# A full duplicate window with a backlog was said to exceed 2 GiB (gone)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Report.** Up to 1.4 GB of filters and a large backlog together exceed the limit, by the [release review](../reviews/release-review.md).

**Result.** That review predates two fixes, both of which release 0.4.0 has: [a limit of 768 MiB on the filters](../decisions/storage/duplicate-index.md#a-limit-on-the-filters), which the heap's limit subtracts, and fewer copies in the outbox.
With both, a full window and a backlog of 80 s [peaked at 1,940 MiB](../measurements/fixed-costs.md#memory). That was not measured again, and nothing was changed.

**Tests.** `TestStoredFiltersShrinkToTheLimitAndHideNoID`, `TestHeapLimitLeavesRoomForOffHeapArrays`.
