# `governance vote` could report a withdrawn proposal as enacted

An independent tester (a model), testing upgrades, found it by reading. A Go test confirmed it; it was not shown on a cluster.

**Symptom.** If a proposal was withdrawn and any member's update ended the epoch while the command ran, it printed that the change was in effect.

**Cause.** It took any later epoch for the enactment.

**Fix.** It compares the change with the configuration. If they differ, it states no outcome and refers to `governance list`.

**Test.** `TestClosedProposalIsReportedAsEnactedOnlyIfItsChangeIsInEffect`.
