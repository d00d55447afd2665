# One start without the vote log erased the watermark

**Found by** an independent tester (a model), testing signers.

**Symptom.** Two of four signers started once on an empty volume, and then returned to an old image. Both voted, and another transfer became final at the position of one of 1,000,000 USD.

**Cause.** The watermark was a location without the identity of its log. A replacement log lowered it with its first sync, and `override-recovery` deleted it.

**Fix.** A signer trusts its log only with positive evidence. This entry has the design for the five bugs of that cause.

- Each log has a random ID in `votes/identity`. The watermark names the log with the latest vote, durably before that vote is written. Nothing deletes or lowers it.
- A log without a vote stores the watermark's value at its creation, and is valid while that is unchanged. `init` stores "absent", and an override the current value.
- The first start after the upgrade gives the log an ID. That repairs a watermark that 0.4.0 has lowered, since every earlier image lacks the ID.

| What a start finds | Result |
|---|---|
| The watermark names another log, or a later location | The log is lost: recovery from a quorum |
| The log's directory or the watermark is a copy, or the watermark or `origin` is lost or corrupt | A copy: replies from all signers, or from over a third with sound logs |
| The watermark cannot be read | The node does not start |
| Both are originals and agree, or the log is from a release without a watermark | Intact |

**Rejected.**

- Naming a new log at its first sync, as the report suggested. If more than a third of the signers started once without their mount, their intact volumes would then need an override.
- A quorum of sound logs for every copy. Moving one signer while another is down would stall finality, and a copy of both directories is outside the guarantee.

**Cost.** Two fsyncs before a log's first vote, and a signer stops if it cannot write the watermark then. A move of only the data directory, or a lost tokens directory, now needs the replies of a copy.
A block-level image of both volumes remains undetectable. Release 0.4.0 takes the longer watermark for an unreadable one, and replaces it.

**Tests.** `TestOnlyTheLogWithTheLatestVoteIsTrusted`, `TestLogTakesNoVoteBeforeTheWatermarkNamesIt`. `TestLogThatPrecedesItsWatermarkIsNotIntact` had asserted the bug: that a superseded log is intact.
