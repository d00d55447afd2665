# Bug: failover-reports-version-1-rejection

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** `GetTransfer` reported a paid ID as `rejected` from the receipt of its attempt in protocol version 1.

**Cause.** The client took such a rejection for the ID's last entry, but version 2 admits a retry of it.

**Fix.** Every lack of funds from an untrusted node is `pending`.

**Cost.** On a ledger of version 1, such a look-up also waits for the own node.

**Tests.** `TestLackOfFundsInProtocolVersion1IsPendingAtAFailoverNode`.
