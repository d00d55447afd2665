# After a lost connection, a later row took the funds of one that awaited approval

**Found by** a review of the other cases of [approval-order-breaks-behind-proxy](approval-order-breaks-behind-proxy.md).

**Symptom.** A proxy's 413 split a file's request, and the connection of the first part broke once. The row after the unapproved one was paid.

**Cause.** The waiting request omitted only `refused` rows. The refusal was in doubt, so the held rows were `unknown`, and that request sent them without an order.

**Fix.** It also omits the rows whose last response was `approval_required`. It costs nothing.

**Test.** `TestNoRowOvertakesAnUnapprovedOneAfterALostConnection`.
