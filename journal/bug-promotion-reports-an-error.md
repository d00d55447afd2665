# Bug: promotion-reports-an-error

**Found by** a model that repeated the test suite on a loaded machine: `TestSecondaryNodeIsRegisteredPromotedAndRemoved` failed in 4 of 41 runs.

**Symptom.** `governance promote-secondary` exited with an error, "the state after it is unknown", although the promotion was final.

**Cause.** The command reads the governance state after its action. A promotion restarts the node in its new role, and a slow restart outlasted the client's attempts.

**Fix.** `FetchStateAfterAction` repeats that read for up to 30 s, unless the node's problem is not retryable. Every governance action uses it.

**Test.** `TestStateAfterAnActionIsRequestedUntilTheResponseIsNotRetryable`, which fails without the repetition. Its first version passed without the fix, because the client's own
eight attempts covered the refusals.
