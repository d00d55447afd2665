# After a branch's admission, an equal transfer passed its duplicate check

**Found by** an independent tester (a model), testing fixes of the API. Another had suspected it from the code.

**Symptom.** A transfer with `duplicate_check` to a branch's BIC paid the head office. After the admission of that branch, the same fields under a new ID paid the branch. A file's row was refused.

**Cause.** Only the file plan searched the [former creditors](admission-changes-paid-message.md) of an identifier. The node checked the one that it names today.

**Fix.** `checkTransfer`, which serves the submissions and `POST /v1/transfers/equal`, also searches each former creditor, for a payment from before the admission.

**Cost.** A second search for a transfer whose identifier has a former member. As with files, the ledger cannot compare payments to different creditors, so one that was pending at the admission is not found.

**Open: `later-payment-hides-former-creditor`.** A further independent tester (a model) showed that the search returns only the latest equal payment. If that is an allowed one to the head office from after the admission, it hides the earlier one,
for a transfer and for a file's row. The search would need an upper bound on the position, which was not tried. `TestLaterPaymentToTheHeadOfficeStillHidesTheOneFromBeforeTheAdmission` expects the failure.

**Test.** `TestDuplicateCheckCoversTheCreditorFromBeforeTheAdmissionOfABranch` fails without the fix. The tester's script passes.
