# The signers finalized below the newest backup if its member had rotated its identity key

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** After a loss of every disk, a new transfer was final at position 20, beside a running node with 31 entries.

**Cause.** Only that node's backup had the epoch that lists its key. The others refused it, and the overridden signers took it for down. No restored node exports an epochs file.

**Fix.** A node that is `syncing` and that peers refuse sends them the ends of its stored epochs, in a session that needs no known key. The receiver verifies them like a peer's, and then connects to the peers of that epoch.
An overridden signer votes in no epoch that is proven to have ended. That also covers a member or secondary that was admitted after the others' backups.

Only a signer that is `syncing`, and reaches a quorum of the signers that it knows, accepts such a session. So an empty node that is alone still takes no ledger from a stranger with retired keys, and a healthy node reads nothing from strangers.

**Rejected.** A runbook step that exchanges epochs files: omitting it would still fork the ledger. Blocking the override while an unknown key responds at a member's address: every member that has lost its keys would block it.

**Cost.** One more application protocol, which release 0.4.0 refuses. A session has at most 4 MiB, and [blocks no other](idle-session-hides-newest-backup.md).

**Left.** The signers must have been running beside that node before their override, as the runbook says, because the override waits only seconds.

**Tests.** `TestLedgerContinuesFromABackupWhoseIdentityKeyTheOthersLack`.
