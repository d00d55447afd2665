# A dry run passed a closed credit account

Suspected by an independent tester (a model), testing payment files, and then reproduced.

**Symptom.** `--dry-run` exited with 0, and the real run consumed the row's ID with `AC04`.

**Cause.** The check of the accounts read their currency and not their policy.

**Fix.** A dry run fails and names the first row for each closed account. A real run still sends the row: the account can reopen at any time, the sender's system
expects the ledger's `RJCT`, and one creditor must not block a whole file.

**Test.** `TestDryRunFailsForAClosedCreditAccount`.
