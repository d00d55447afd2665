# A row whose memo was lost was paid again

Found by an independent tester (a model), testing the fixes of storage and recovery.

**Symptom.** After a loss of every disk, only a subscriber's backup had a paid row of another member, without its memo. The debtor sent the file again under another reference, and it paid twice. With the memo, it is refused.

**Cause.** [A node now stores such an entry](newest-backup-of-subscriber-is-lost.md), and the duplicate check derives an entry's keys from its memo, so it had none. The ledger's fingerprints cover only the entries after the node's check.

**Fix.** Such an entry has a key of its creditor, amount and currency, which every search includes. Its fingerprint then decides. If that is of another memo key, the row is refused, as after a closing.

**Cost.** One more key per search. A lost `MsgId` refuses a row for 14 days, and not at any age.

**Test.** `TestPaymentWithALostMemoRefusesAnEqualRow`.
