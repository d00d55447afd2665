# One lost memo left a permanent gap after a snapshot

Found by an independent tester (a model), testing the fixes of storage and recovery.

**Symptom.** A ledger had [continued without one memo](newest-backup-of-subscriber-is-lost.md). Its debtor then lost its disk again, after every node had pruned. That node's gap of 26 entries never closed, so its events got 410 and it refused payment files.

**Cause.** The backfill took no page that lacked an envelope of the member, and its count of the member's entries then never completed.

**Fix.** The archive's poll is the evidence that an envelope is lost: no node claims the entry whole, although all of its keepers and a quorum of the signers have responded. The node then asks the entry's parties, and takes it without the envelope only if each states that it lacks that too. A party on release 0.4.0 cannot state that. The backfill asks for whole pages only after five rounds in which no peer has supplied an own entry, and an envelope that it has staged always takes precedence. No message changed.

**First attempt.** A party only had to respond to the poll. But no inventory lists the envelopes in a party's own history, and a party with a gap cannot prove them to the backfill, so a memo that it had could be dropped.

**Rejected.** Two thirds of the keepers. The only honest holder could be among the silent ones.

**A silent secondary.** An independent tester (a model), testing this fix, showed that a party's stopped secondary was skipped like a suspended member, so memos that only it had were given up (`stopped-secondary-memo-is-given-up`). The check now reads its owner's state.

**Cost.** The node downloads whole pages from the gap's end down to the lost memo, and asks once for each. One silent keeper delays that until it returns or is suspended. An envelope that turns up later is shown only by a node whose archive holds that segment.

**Tests.** `TestBackfillPassesAMemoThatWasLostWithEveryDisk`, `TestBackfillTakesAnEntryWithoutItsEnvelopeOnlyIfThatIsLost`, `TestEnvelopeIsLostOnlyIfEveryNodeThatShouldHaveItLacksIt`.
