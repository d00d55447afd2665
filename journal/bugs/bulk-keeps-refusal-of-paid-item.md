# A bulk call kept an item's old refusal after its repeat had stored the item

**Found by** an independent tester (a model), testing the clients.

**How it showed.** An item got 429, the client repeated it, the node stored it, and the caller's context ended. The item's result was still the 429, without `IsInDoubt`, and the transfer paid.

**Cause.** A failed round returned its error and left the earlier results unchanged. `fetchResponse` also qualified an error before it recorded it, so a first 502 lacked the flag.

**Fix.** A round that may have been stored puts the refusals of all its items in doubt, in the one loop that every bulk call uses. An error is recorded before it is qualified. The search for the same mistake found two more: `SubmitOrderedTransfers` forgot a lost attempt when a 413 made it split the request, and a merged request forgot a proxy's 4xx when its calls were sent again alone.

**Cost.** A node's own 5xx is in doubt from the first attempt on, as it was from the second.

**Test.** `TestRefusedItemIsInDoubtAfterARepeatWithoutAResponse`, for four calls, and `TestOrderedTransfersKeepTheirDoubtWhenTheRequestIsSplit`. The reproducer passes.
