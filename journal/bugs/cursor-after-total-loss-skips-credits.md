# After a loss of every disk, a stored event cursor skips new credits (open)

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** A cursor at position 120 gets a retryable 409 from a ledger that has resumed at 20. Once that has 120 entries again, the stream continues without the new credits before them.

**Cause.** A cursor has only a position and the ledger's genesis, so nothing ties it to the entries before it.

**Considered.**

- A slot in the cursor's second part, since every entry after the loss has a later slot. That part is an arbitrary number in the cursors of release 0.3.0, and a tag at removed members. The Go client of 0.4.0 builds its own cursors at failover nodes, and refuses a fourth part.
  The cursors of statements, listings and ledger pages are plain positions. It needs a new cursor format in every API and client.
- A permanent refusal of a cursor that a later checkpoint has not reached. It misses a consumer that connects after the ledger has grown, and a node with a late clock would refuse valid cursors.

**Attempt.** The cursor kept its syntax, but its third part was taken from the hash of the operation before its position. A node accepted that value or the genesis's. The expected-failure test then no longer showed the bug. It was not kept, for these reasons:

- The Go client, also that of release 0.4.0, takes any other third part for another ledger when it verifies a failover node's event. Five tests of the client and the API failed, among them `TestFailoverNodeCannotInventRepeatOrOmitAnEvent`. From the code, a node of release 0.4.0 refuses such a cursor for good.
- A node that has pruned that entry can neither issue nor check the value.
- Stored cursors, those that a client builds at a failover node, and the plain positions of statements and listings stay unprotected.

No fix can keep today's cursors: both ledgers issue the same text for position 120, and the node must accept it from a consumer of the new one.

**Done.** The runbook has the step that sets cursors back. That is no fix.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
