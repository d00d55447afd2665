# `init` on a ledger that had run created an intact vote log

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Two of four signers lost their disks, were set up again with `init`, voted at once, and forked the ledger.

**Cause.** `init` always stated that the key had never voted.

**Fix.** More than 15 s after the start time of genesis, `init` flags the log as unconfirmed. A flagged log that has never held a vote needs replies from all signers, or from a quorum with sound logs as a lost log does.
The third that suffices for a copy would let one Byzantine signer hide the earlier votes. If the tokens directory survived, [the watermark](one-start-erases-vote-watermark.md) exposes the new log at any time.

**Rejected.** Flagging every new log, which needs no clock: a founding would then wait for its last signer. A plain recovery after a late `init`: a founding in which all are late would need overrides.
The disks and messages of a first and a second `init` are equal, so only the time tells them apart. A machine whose clock is before the start time is not protected.

**Cost.** Signers that run `init` after the start time do not help to form the first quorum until all signers have replied.

**Tests.** `TestInitAfterTheStartTimeWritesAnUnconfirmedLog`, `TestUnconfirmedEmptyLogNeedsAQuorumOrAllSigners`.
