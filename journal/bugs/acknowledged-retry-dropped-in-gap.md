# An acknowledged retry vanished in a gap

Found by an independent tester (a model), testing earlier leads. The reproducer is `acknowledged-retry-dropped-in-gap`.

**Symptom.** After `blocks/` and `state/` were moved out, a logged retry was neither paid nor expired.

**Cause.** The restore dropped an attempt if its ID had any entry that was not held, also the one that the attempt names.

**Fix.** [`Store.ResolveID`](../decisions/payments/id-resolution.md) gives the position of that entry, and only a later one ends the attempt.

**Cost.** None.

**Tests.** `TestAcknowledgedRetryIsSentAlthoughItsPredecessorIsInAGap`.
