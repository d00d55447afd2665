# `token decline` left the approvals after a failed one valid

Suspected by an independent tester (a model), testing tokens and approvals, and then reproduced.

**Symptom.** `token decline A B` stopped at A's 409, as it would at a lasting 503. B stayed approved, and was paid.

**Cause.** The command shared the loop of `token approve`, for which a stop is safe.

**Fix.** It sends every decline, 16 at a time so that the retries of one do not delay the next, and lists each that failed. No other token command takes several arguments.

**Cost.** With an unreachable node, each group of 16 exhausts its retries before the command fails.

**Test.** `TestTokenDeclineContinuesAfterAnError`. In the reproducer, B is not paid.
