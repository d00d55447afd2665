# The console showed a recall as if money had moved

**Found by** an independent tester (a model), testing the console.

**How it showed.** A recall or its refusal was a green `final` with an amount.

**Cause.** All types had one layout.

**Fix.** They are `recorded`, and their amount says that no money moved. The same change shows returned amounts with their currency, the time of a decision, a missing memo key in a search, and a node that cannot pay in the header.

**Test.** `TestRecallDoesNotLookPaid` and `TestSearchSaysThatItsNodeLacksAMemoKey`.
