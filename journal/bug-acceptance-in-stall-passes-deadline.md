# Bug: acceptance-in-stall-passes-deadline

**Found by** an independent tester (a model), testing the fix of [accepted-after-message-deadline](bug-accepted-after-message-deadline.md).

**Symptom.** In a stall, the creditor's own node took a client-signed acceptance 10 s after `RjctTm`, and it settled. With a deadline that has no UTC offset, a node-signed one settled 11 s late.

**Cause.** The check uses the time of the stalled checkpoint. Without an offset the node relies on the account's timeout, which a stall pauses.

**Open.** No fix was tried. The expected-failure test is `acceptance-in-stall-passes-deadline.py`.
