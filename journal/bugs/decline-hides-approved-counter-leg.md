# A late decline hid a signed counter leg from its approver's revocation

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** A stolen token approved a counter leg of 900,000 EUR, which the node signed. The operator's decline got 409, the revocation of the approver then succeeded, and the exchange became final. No fault is needed, and the thief can send the decline.

**Cause.** A decline is stored even if it is too late. It erased `ApproverHash`, and [the revocation](revoked-approver-approval-pays.md) skipped declined approvals.
The revocation also took an approval for unused after a restored tokens directory, which may lack its use.

**Fix.** A declined approval keeps its approver, and the revocation examines it like any other. An offer counts as unsigned only under the condition that a decline applies, `mayHaveUnrecordedUse`.

**Cost.** While another node is silent, a declined offer makes its approver's revocation fail until the offer expires or its requester is revoked. An approval that 0.4.0 has declined names no approver.

**Tests.** `TestRevocationOfAnApproverNamesTheCounterLegOfAChangedApproval`. `TestRevocationOfAnApproverSucceedsAfterTheDeclineThatItAdvises` guards against a refusal without an end.
