# A receipt gained an amount when its currency was added

**Found by** an independent tester (a model), testing the known issues. It is the rest of [entry-changes-with-new-currency](entry-changes-with-new-currency.md).

**Symptom.** The receipt of a transfer that was rejected for an unknown currency had no amount, and `500.00` once the members had added that currency. A creditor that is admitted later gained its name likewise.

**Cause.** A receipt proves only the names of its certificate's epoch.

**Fix.** If an unpaid entry reads differently in its own epoch, the proof has `entry_names`, the numbers of members and currencies then, and the description uses only those. The numbers are unproven, but can only hide a name or an amount of an unpaid entry.
Released verifiers rebuild the receipt and would refuse the field. They also refuse every certificate of protocol version 5, so the field appears only with those, for entries of any age.

A certificate of the entry's own epoch would need no field, but a verifier that knows later epochs refuses one whose keys are retired. The outcome cannot tell either, since an expired entry can name any currency.

**Cost.** Until version 5 is active, such a receipt still changes.

**Test.** `TestReceiptKeepsItsAmountWhenItsCurrencyIsAdded`, on both sides of the activation.
