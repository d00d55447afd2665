# One lost memo key refused every later return by reference

**Found by** an independent tester (a model), testing the known issues; it was the cost of [return-repeats-after-lost-memo-key](return-repeats-after-lost-memo-key.md).

**Symptom.** Years after the loss, a return still had to name its original by ID.

**Cause.** A search said only that a key was missing, and not which transfers that could hide.

**Fix.** A search states `lacks_memo_key_until`: the replacement of the last missing key, plus the maximum lifetime. A return or recall whose `OrgnlIntrBkSttlmDt` is later in every time zone can match no hidden transfer, and passes.

Indexing the unreadable transfers by debtor and amount would pass more. It was not built, because the nodes that already lack a key would have to [index their history again](reindex-refuses-files.md).

**Limit.** Without that date the node cannot know, since the reference can be that of a hidden transfer, and the refusal stays. So does that of a reference with over 5,000 transfers.

**Test.** `TestLostMemoKeyDoesNotBlockTheReturnOfALaterDate`.
