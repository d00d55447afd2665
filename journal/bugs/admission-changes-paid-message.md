# After an admission, a paid message was refused as changed, or paid again

**Found by** an independent tester (a model), testing a record of clients' requests.

**Symptom.** A message for a branch BIC was paid to the head office, and the branch was then admitted. The repeat got `id_conflict`, and under a mistyped reference it paid the branch.
A member that was removed and admitted again under its BIC paid its predecessor's UETRs again.

**Cause.** A file was compared by the member that an identifier names today, and IDs belong to one member.

**Fix.** The network states each member's `admission_position`. For a creditor that is given by BIC or clearing ID, the plan lists the members that the identifier can have named before: the head office, and removed ones.
An attempt from before the admission keeps its creditor, and the search for equal payments covers those members up to that position. Without that bound, equal fees to a head office and its branch would refuse each other.
A member with a removed one's identifier looks up each stated ID under that member too, and sends nothing if one may be paid.

**Limits.** A new member's node can only find what it holds of its predecessor's entries, and cannot compare rows without an ID, whose memos it cannot read.
After the admission of *another* branch, the BIC is ambiguous, and the rerun sends nothing and reports `CNOR`. The repeat of a return that names a removed debtor by its BIC gets `NOOR` after the takeover, and pays nothing.

**Cost.** One look-up per stated ID at a member with a predecessor, and a second search for each row whose creditor has one.

**Tests.** `TestFileMeetsItsPaymentsAfterItsCreditorsBranchIsAdmitted` and `TestMemberDoesNotPayTheStatedIDsOfItsPredecessorAgain`.
