# Bug: promotion-reports-an-error

**Found by** a model that repeated the test suite on a loaded machine: `TestSecondaryNodeIsRegisteredPromotedAndRemoved` failed in 4 of 41 runs.

**Symptom.** `governance promote-secondary` exited with an error, "the state after it is unknown", although the promotion was final.

**Cause.** The command reads the governance state after its action. A promotion restarts the node in its new role, and a slow restart outlasted the client's attempts.

**Fix.** `FetchStateAfterAction` repeats that read for up to 30 s, unless the node's problem is not retryable. Every governance action uses it.

**Test.** `TestStateAfterAnActionIsRequestedUntilTheResponseIsNotRetryable`, which fails without the repetition. Its first version passed without the fix, because the client's own
eight attempts covered the refusals.

**Second form.** The restart can also precede the response to the action itself. The command then failed with "connection refused", in one run of
`TestRunbookReplacesACompromisedPrimaryWithItsSecondary` on a loaded machine. The cause is inferred from that message. `SubmitAction` now repeats a request that the
node may have stored for the same 30 s. `TestActionIsRepeatedWhileItsNodeRestarts` covers it.
