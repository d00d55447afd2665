# Bug: incoming-memos-stall-finality

**Found by** an independent tester (a model), testing what a faulty member can send.

**Symptom.** One member without a role paid two of four signers 20,000 times each, with a compressed memo of 221 bytes, and then ended the epoch. No payment was final for over a minute.

**Cause.** Each commit indexes the EndToEndId of its member's incoming memos. `FindEndToEndID` decoded that value as a whole `Element`, which checks each key with two regular expressions and an XML decoder.
The memo expanded to 2,900 such keys. A signer enters the next epoch only after its commit.

**Fix.** `FindEndToEndID` passes once over the bytes before the ID, and builds and validates nothing. The decompressor is reused. The cost no longer depends on what the JSON holds, only on its size, which is at most 32 KiB.

| Memo, from `BenchmarkFindEndToEndID` on a loaded machine | Before | After |
|---|---|---|
| 2,900 children of the ID, compressed | 7,816 µs | 100 µs |
| 170 such children, not compressed | 399 µs | 4 µs |
| The worst of three other compressed forms | 144 µs | 151 µs |

**What failed.** The JSON library's tokenizer allocated twice per member name, 9,031 times for one memo. A limit on the expansion, in proportion to the memo's size, would make a search miss a valid memo without an error.

**Not done.** Incoming memos are still indexed in the commit, on all cores. In the background they could not delay it, but a search by EndToEndId would be refused for as long as the backlog lasts.
At the quota of 15,000 operations per second, the worst memo with an ephemeral key now takes about 3.5 cores of one creditor (calculated), where it took 120. So `ephemeral-memos-slow-creditor` stays open for a small node.
Spread over 34 signers, that is a tenth of a core each.

**Cost.** None in speed or format. A memo that is invalid JSON after its EndToEndId is now found by that ID. Its sender could have written a valid one with the same ID, so the index is not rebuilt.

**Tests.** `TestFindEndToEndIDBuildsNoElement`, `TestFindEndToEndIDFollowsTheStructureOfTheMemo` and `TestFindEndToEndIDEqualsTheDecodedPayment`. In the reproducer, payments took up to 0.5 s at a creditor.

**The same mistake.** `OpenISOMemo` recovered each memo's key twice, which is two key agreements for a client's envelope. It now does so once (`TestOpenWithPrefixRecoversTheKeyOnce`).
