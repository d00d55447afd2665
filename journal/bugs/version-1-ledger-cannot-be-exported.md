# A node that took a snapshot cannot export a ledger that began on version 1

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** `audit export` and `GET /v1/ledger` got a permanent 410 at position 0, although all four signers held every entry.

**Cause.** The log root does not cover the time of an entry of version 1, so a node fetched none from its peers.

**Fix.** A read fetches them from the signers. It verifies each page against the root, and takes the prefix on whose times more than a third of the signers agree. One of those is honest.

**Limit.** The archive still does not copy these entries. Once a third of the signers or fewer hold them, only a node that has them can export the ledger. Fewer witnesses would let liars move entries in time, and a ledger page cannot mark a time as disputed.

**First attempt.** It asked a third of the signers at a time, and waited for each round. A second tester (a model) showed that one stopped signer then cost 10 s per page, and that too few running ones gave a permanent 410.
It now asks all at once, ends at the first agreement, and gives 503 if silent signers could complete one.

**Cost.** Each such page is fetched from every signer.

**Test.** `TestEntriesOfVersion1AreFetchedWithTheTimesThatAThirdOfTheSignersConfirm` fails without the fix. The tester's script passes.
