# A cancellation at a removed member counted a reserved row as stopped

**Found by** an independent tester (a model), testing with a record of clients' requests, as a lead.

**Symptom.** A row was reserved when its member was removed. `transfer --cancel` printed "Stopped payments: 1" and exited with 0, although the creditor could still accept it.

**Cause.** The command counted only `final` and `reserved` as not stopped, and such a row is `undetermined`.

**Fix.** It counts that status too, and fails. There is no cost.

**Test.** `TestCancellationAtARemovedMemberDoesNotStopAnUndeterminedRow`.
