# One holder with a wrong slot stopped the backfill

Found by an independent tester (a model), testing the known issues. The reproducer is `one-holder-stops-backfill`.

**Symptom.** With two holders of a gap, one wrong slot at one of them kept the gap open, and the log accused both.

**Cause.** Every page needed the agreement of all holders on its slots, although the log root covers those of protocol version 2.

**Fix.** A page of version 2 entries needs no confirmation. A dispute is logged as one, and not as a failed verification.

Nothing in a version 1 page shows which time is right. While the gap blocks no payment, the node keeps waiting for agreement. Otherwise,
after four searches that a dispute has stopped, it takes the page with the most support, and after five any that a third of the signers
does not refute. `state/disputed-times` then marks the range: a statement in JSON says so, and the other formats are refused as before.
A disputed slot never narrows the rest of the gap, or its source could make the honest pages invalid.

**Rejected.** A proof of version 1 times from chain blocks and certificates needs a new message, which no holder on 0.2.0 serves. Keeping
the gap and recording only its IDs would let one member withhold the credits from events for good.

The times of a sole holder are [bounded by certificates](sole-holder-shifts-times.md).

**Cost.** In a disputed range, a look-up or an event can have a wrong time. The mark stays even if the holders agree later.

**Tests.** `TestBackfillOfVersion2EntriesIgnoresAHolderWithFalseTimes`, `TestDisputedTimesAreNeverServedAsRightAndBlockNoPayment`. The second
replaces the part of `TestBackfillAfterAJoinAcceptsNothingFromAByzantineHolder` in which the gap stayed open between two holders.
