# The signer of release 0.3.0 cannot return a transfer with a memo (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** From protocol version 4 on, `SignReturn` of that release fails with "operation kind 33 is undefined" if the transfer has a memo. So do its acceptances, refusals and recalls. Nothing is sent.

**Cause.** The proof of the original holds a [detachable memo](../decisions/ledger/detached-memos.md), which that client cannot decode. The ledger's hash covers that form, so the node has no other to offer.

**Why it stays.** Only a return to whole memos in every entry would help, and version 4 is released. The remedy is to upgrade the client, or to let the node sign. No code was tried.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/released-signer-cannot-decide` shows what is open.
