# A false balance with a valid checksum was served

Found by an independent tester (a model), testing the known issues. The reproducer is `false-balance-is-served`.

**Symptom.** With one flipped bit in the savepoint and a matching checksum, the node served a false balance as current.

**Cause.** A certificate covers the balances that its blocks wrote, not the table.

**Fix.** Each start checks that every currency's balances and reservations add up to its supply, and otherwise names the savepoint as
corrupt. The tests of the snapshot comparison and of altered backups now move money between two accounts, so that they still reach
their own checks.

**Open.** A memory error in a running node, or changes that add up to zero, are still found only by the next block that touches the
account or by the next snapshot comparison.

**Cost.** One pass over the accounts and reservations at each start.

**Tests.** `TestOpenRefusesAFalseBalanceWithAValidChecksum`.
