# A false balance with valid checksums is served until the next snapshot (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** [Checksums and the supply](false-balance-is-served.md) expose damage on disk and in memory, and a restore verifies an unsigned backup. Someone who can write the node's files can still move money between two unused accounts and recompute every checksum.
The node serves that until it compares its next snapshot with the signers', within 20 minutes, or until a payment uses one of the accounts.

**Considered.**

- A certified hash of all balances. [A lattice hash](../decisions/ledger/state-commitment.md) costs about 3 of a transfer's 8 µs by estimate, a sum of short hashes can be forged with many accounts, and the activation would have to hash every account before the next vote. It also changes the checkpoint, the snapshot and the audit.
- Executing the blocks after an attested snapshot at each start, as for an unsigned backup. Every restart would then wait for up to 20 minutes of load, and for the signers.

Neither stops that person, who can as well add payments to the outbox or replace the program.

No code was tried. No certificate covers an account that its blocks did not write, so a check at the start needs either the changed checkpoint or the signers. A digest under a key of the node would change the savepoint's format, and stop only someone who can write the data directory but not read the keys.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
