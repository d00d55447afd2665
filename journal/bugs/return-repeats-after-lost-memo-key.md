# After a lost memo key, a repeated pacs.004 returned a later payment

Found by an independent tester (a model), testing the operator's tools. The reproducer is `return-repeats-after-lost-memo-key`.

**Symptom.** The repeat of a paid return that named only an `EndToEndId` paid again, for the next payment of a standing order.

**Cause.** The index lacks the memos that the node cannot decrypt, and the plan took the one remaining match for unique.

**Fix.** A search states `lacks_memo_key` while the node lacks any key that the ledger lists for its member. A return or recall must then name its original by ID.

**Cost.** After a key is lost for good, that holds for every later return too, since any reference can also be in an unreadable memo.

**Test.** `TestNodeThatLacksAMemoKeyReturnsOnlyAnOriginalThatIsNamedByID`.
