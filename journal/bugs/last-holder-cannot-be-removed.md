# The signers of lost entries could never be removed

Found by an independent tester (a model), testing the known issues. The reproducer is `last-holder-cannot-be-removed`.

**Symptom.** Every proposal got 422, with a condition that could not come true.

**Cause.** The guard refused before it consulted those signers' inventories.

**Fix.** It refuses only while one of the removed signers of that epoch is silent or claims a part of the range, or the range is too new for the inventories.

That leaves a signer that never responds again, and a Byzantine one that serves only samples. The members replace its keys by a vote, which ends its access, and run an empty node with the new keys. That node reports that it lacks the range, and the removal passes. The refusal and the runbook name this step.

**Withdrawn.** The guard also ignored a member after 7 days of suspension. An honest holder that was down for that long could then be removed with the last copy, although release 0.4.0 promises that it cannot.

**Cost.** Removing such a member takes one more vote, and an empty node for a few minutes.

**Tests.** `TestSignersThatLackLostEntriesCanBeRemoved`, `TestSilentLastHoldersAreRemovedOnceEmptyNodesHaveTheirReplacedKeys`. `TestSuspendedLastHolderIsRemovedOnlyOnceItsNodeLacksTheEntries` replaces the test of the 7 days; a second model reviewed that replacement.
