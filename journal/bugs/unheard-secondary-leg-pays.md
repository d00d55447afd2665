# A descendant's counter leg pays if its node of release 0.4.0 has never been heard

**Open.**

**Found by** reading the code during the fix of [new-token-descendant-leg-pays](new-token-descendant-leg-pays.md). It has not been shown on separate processes.

**Symptom.** On protocol version 4, a node creates a token and sends it to a node of release 0.4.0, from which it has received no tokens since its own start. The token creates another there. The revocation succeeds, and does not fence the descendant.

**Cause.** `FindRecordGap` assumes that a node that has sent nothing has not received a token of this process either.

**Failed attempt.** Without that exemption, the revocation also gets 503 beside a silent node of this release. That fails `TestRevocationEndsATokenThatOnlyAnotherNodeKnows` and others on version 4. A fix must record to which nodes a token may have been sent.

**Test.** `TestKnownIssueDescendantAtAnUnheardNodeIsNotFenced` is expected to fail.
