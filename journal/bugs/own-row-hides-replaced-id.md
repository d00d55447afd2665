# A file's own equal row hid the payment of a row whose ID was replaced

**Found by** an independent tester (a model), reading the check of files with stated IDs. A test then showed it. It is a rest of [file-with-new-ids-pays-twice](file-with-new-ids-pays-twice.md).

**Symptom.** A paid file had several equal rows. Under the same reference, it ran again with a new ID in the first of them, and that row paid again.

**Cause.** The node named only the latest equal payment. That was a row of the same file, so the plan exempted it by its time, and with it all earlier ones.

**Fix.** The node also lists the earlier equal payments. The plan judges one that is no row of the file like any other: it refuses under the same reference, and otherwise counts toward a repeated file.

**Cost.** A further scan of at most 32 entries for each row that has an equal payment with a stated ID. A replaced row behind more equal ones than that stays hidden.

**Test.** `TestOwnEqualRowDoesNotHideARowWhoseIDIsReplaced`.
