# Bug: transfer-reports-refusal-for-accepted-payment

**Found by** an independent tester (a model), testing the clients.

**Symptom.** `lindqvist transfer` printed a plain 403 for a payment that the primary had acknowledged and then paid.

**Cause.** The command took every permanent 4xx for a result, also one that responded to a repeat.

**Fix.** A refusal is definite only if no attempt of the command was or may have been stored. The client sets `Problem.IsInDoubt` after an acknowledgment, after a lost response of a coalesced group, and for any refusal of another member's node. Decisions print `unknown` instead of `not sent`. With `--id`, a 401, 403 or refused expiry says that an earlier command may still execute.

**Cost.** A refusal after a refused connection also reads as unknown; a repeat of the command settles it.

**Tests.** `TestRefusalAfterAStoredAttemptLeavesTheOutcomeUnknown`, `TestRefusedDecisionsAreUnknownAfterALostResponse`, `TestRefusalOfACoalescedCallIsInDoubtAfterALostResponse`.
