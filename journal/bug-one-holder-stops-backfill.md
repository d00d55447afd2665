# One holder with a wrong slot stopped the backfill

Found by an independent tester (a model), testing the known issues. The reproducer is `one-holder-stops-backfill`.

**Symptom.** With two holders of a gap, one wrong slot at one of them kept the gap open, and the log accused both.

**Cause.** Every page needed the agreement of all holders on its slots, although the log root covers those of protocol version 2.

**Fix.** A page of version 2 entries needs no confirmation. A dispute is logged as one, and not as a failed verification.

**Open.** For version 1 entries that at most a third of the signers hold, one dissenting holder still stops the backfill, and a sole
holder can still shift their times (`sole-holder-shifts-times`). Nothing in a page shows which time is right. Accepting a disputed page
would turn a refusal into a wrong statement that one member can cause. A fix needs a proof of the times from the chain blocks and their
certificates, which is a new message.

**Cost.** None.

**Tests.** `TestBackfillOfVersion2EntriesIgnoresAHolderWithFalseTimes`.
