# A proxy's page with status 200 passed for an acknowledgment

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** During a restart, a mock proxy responded with 200 and `{"message": "down for maintenance"}`. `token revoke`, `token decline` and `transfer --no-wait` exited with 0, although the node had got nothing. The packaged HAProxy sends no such page.

**Cause.** The client took every 2xx for the node's, and its decoder ignores unknown and missing fields.

**Fix.** A response from which a caller concludes that something is stored must have one field that every node sets: an operation's status, a token's name, an approval's ID, a file cancellation's results, or a pacs.002's status.
So must a barrier, a counter leg, a search for equal payments and the network, whose empty form made `transfer --file` panic. Otherwise the call fails, and says that the outcome is unknown. Bulk responses were already checked by their count.

**Open: `proxy-page-passes-for-read`.** Other reads have no such check, so that page gives an empty account or list, and `receipt` prints it. Such a receipt fails its verification.

**Test.** `TestPageOfAProxyIsNoAcknowledgment` fails without the fix. The tester's script passes. `TestPageOfAProxyStillPassesForARead` expects the rest.
