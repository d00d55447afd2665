# Bug: decision-event-hides-missing-memo

**Found by** an independent tester (a model), testing the clients.

**Symptom.** At another member's node, the credit of an accepted transfer had neither `memo` nor `is_memo_unreadable`.

**Cause.** Both flags tested the decision's own memo, but its event has the transfer's.

**Fix.** The node reads the transfer, and the client verifies its receipt. The flag is set unless that shows that there is no memo, or discloses it.

**Cost.** One more read, or receipt, for each decision in another member's stream.

**Tests.** `TestDecisionEventOfAnotherNodeSaysWhetherItsMemoIsMissing`.
