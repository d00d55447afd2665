# A node that was catching up hid its use of an approval

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** A secondary accepted an approved payment of 90,000 USD and crashed. The approver's revocation got 503 while it was down, and succeeded as soon as it reconnected. The payment became final after the catch-up.
That needs a catch-up of over 2 s, the interval at which nodes resend their tokens.

**Cause.** [The revocation](revoked-approver-approval-pays.md) took any token message of the other node as a report on its approvals. A node that is behind sends its tokens without them, and a current one sends them in later parts.

**Fix.** Each approval records, in memory, when each other node has last sent it. It counts as unused only if all have sent it since the request.

**Cost.** The revocation of a token with unused approvals fails until the member's other nodes are current, unless the operator declines those.

**Test.** `TestRevocationOfAnApproverWaitsForTheApprovalsOfANodeThatIsBehind`.
