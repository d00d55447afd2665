# At the limit of waiting approvals, a later row takes an earlier one's funds (open)

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A token with 1,000 waiting approvals sent rows of 200 and 50 from an account with 200. The first got `limit_exceeded`, and the second paid. With 999, the second waited. Nothing is paid twice or without its approval.

**Cause.** `authorizeAttempts` postpones later rows only for `ErrApprovalRequired`, although this refusal is temporary too. By the code, the file command and `SubmitOrderedTransfers` decide in the same way between their requests.

**Open.** No code was tried. Those two clients see only the code `limit_exceeded`, which a token's permanent limits have too, so a whole fix needs a new distinction in the API.

**Test.** `TestRowAtTheApprovalLimitStillPostponesNoLaterRow` expects the failure.
