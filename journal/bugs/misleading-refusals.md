# Four answers misstated what the node knew

Suspected by independent testers (models), and then reproduced.

| Symptom | Cause and fix | Test |
|---|---|---|
| A failover look-up of a decision had no memo and no flag. | Only events fetched the transfer's receipt. Look-ups and batch results now do, at the cost of one request. | `TestDecisionEventOfAnotherNodeSaysWhetherItsMemoIsMissing` |
| Without the old memo key, a rerun said "sent with another memo". | An undecryptable memo counted as a different one. The refusal stays, since the node cannot compare, and names that cause. | `TestUndecryptableMemoIsNotReportedAsChanged` |
| The summary promised that `--retry-rejected` sends a return that lacked funds. | Only a transfer's ID survives that. The summary and the help ask for a new `RtrId`. | `TestRejectedReturnIsRetriedOnlyUnderANewID` |
| A return got "does not hold" for a transfer that the node held. | Its proof in the latest log needs Merkle nodes from a later gap. The text says so, and the node now [fetches them](later-gap-blocks-return.md). | `TestReturnOfAHeldTransferFetchesTheAuditPathThatALaterGapHides` |
| A return, recall or acceptance of a transfer that lacked funds said "the outcome is not known yet". | That refusal is retryable, and the command took every such one for an unknown outcome. It now says that it sent nothing, unless a response was lost. Several decisions that are all refused get one error, which does not show that none was stored. | `TestRefusalForAnUnpaidOriginalStatesThatNothingWasSent` |
| `exchange offer --amount abc` exited with 0. | Only the acceptance checked the amounts and currencies. The offer does too. | `TestExchangeOfferRefusesInvalidMoney` |
