# After an admission, the repeat of a paid transfer was refused

**Found by** an independent tester (a model), testing a record of clients' requests.

**Symptom.** A transfer named its creditor by BIC, and was paid. After the admission of that branch, or of a successor with the BIC of a removed member, the identical request got 409 `id_conflict`.
After that of another branch it got 422 `CNOR`, which looks like a transfer that never paid.

**Cause.** The API resolved the BIC in the current epoch before it compared the request with the stored operation. [admission-changes-paid-message](admission-changes-paid-message.md) had fixed that for files alone.

**Fix.** `restoreFormerMember` applies the files' rule to `creditor` and `original_debtor`. If the identifier can have named another member before an admission, and the ID's stored operation has that member, the request keeps it.
Only an entry from before the admission counts, so an ID for the head office still conflicts with a request for the branch.

**The first form was wrong twice,** as another independent tester (a model) showed. It counted every pending operation as older than the admission, so a request for the branch got the head office's `final`.
It also required the stored kind, which differs for the refusal of a recall.

**Open: `repeat-across-admission-conflicts`.** A transfer that was pending at the admission has no earlier entry, so its repeat gets `id_conflict`. No entry stores the identifier, so the node cannot tell that repeat
from the head office's ID in a request for the branch, which must not look paid. `TestRepeatOfATransferThatWasPendingAtTheAdmissionStillConflicts` expects the failure.
A paid file for a branch is still refused as a whole with `CNOR` after the admission of another branch.

**Cost.** One more look-up of the ID per request, only for an identifier whose meaning an admission has changed.

**Tests.** `TestRepeatKeepsItsCreditorAfterTheAdmissionOfABranch`, `TestRepeatedReturnKeepsItsOriginalAfterTheAdmissionOfABranch` and `TestRepeatKeepsItsCreditorAfterATakeoverOfItsBIC` fail without the fix. `TestPendingIDOfTheHeadOfficeConflictsWithARequestForTheBranch` and `TestRepeatedRefusalOfARecallKeepsItsOriginalAfterTheAdmissionOfABranch` fail with its first form. The tester's script passes.
