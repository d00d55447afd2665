# A false balance with a valid checksum was served

Found by an independent tester (a model), testing the known issues. The reproducer is `false-balance-is-served`.

**Symptom.** With one flipped bit in the savepoint and a matching checksum, the node served a false balance as current.

**Cause.** A certificate covers the balances that its blocks wrote, not the table.

**Fix.** Each start checks that every currency's balances and reservations add up to its supply, and otherwise names the savepoint as
corrupt. The tests of the snapshot comparison and of altered backups now move money between two accounts, so that they still reach
their own checks.

That left errors in a running node, and changes that add up to zero. Each 256 bytes of the table now have a checksum, which an update
adjusts from the bytes that it replaces. A read for a client and each savepoint verify it, and an error stops the node, whose restart loads the
last good savepoint. The savepoint also holds a digest of the checksums, which the start compares. Execution verifies nothing, because a
certificate exposes its result. A checksum inside each record was rejected, since the records are also the snapshot format.

These are no defense against someone who can write the node's files and recompute the digest. A savepoint of 0.2.0 has none, and is checked
only against the supply and at the next snapshot.

**Cost.** One pass over the accounts and reservations at each start, and 1.6% more memory for the records.

**Tests.** `TestOpenRefusesAFalseBalanceWithAValidChecksum`, `TestOpenRefusesFalseBalancesThatKeepTheSupply`, `TestFlippedBitInARecordIsNeitherServedNorSaved`.
