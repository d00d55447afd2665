# After a loss of every disk, a stored event cursor skips new credits (open)

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** A cursor at position 120 gets a retryable 409 from a ledger that has resumed at 20. Once that has 120 entries again, the stream continues without the new credits before them.

**Cause.** A cursor has only a position and the ledger's genesis, so nothing ties it to the entries before it.

**Considered.**

- A slot in the cursor's second part, since every entry after the loss has a later slot. That part is an arbitrary number in the cursors of release 0.3.0, and a tag at removed members. The Go client of 0.4.0 builds its own cursors at failover nodes, and refuses a fourth part.
  The cursors of statements, listings and ledger pages are plain positions. It needs a new cursor format in every API and client.
- A permanent refusal of a cursor that a later checkpoint has not reached. It misses a consumer that connects after the ledger has grown, and a node with a late clock would refuse valid cursors.

**Done.** The runbook has the step that sets cursors back. That is no fix.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
