# A camt.056 for an unpaid payment recalled an older one

Suspected by an independent tester (a model), and then reproduced. The reproducer was `recall-hits-earlier-payment`.

**Cause.** The index of `EndToEndId`s had only entries with a position. The search therefore found one match, the older payment, and saw no ambiguity.
That also held for a payment that was still pending, and a search for the status of either showed only the older one as `final`.

**Fix.** The index gives an expiry marker the `EndToEndId` of its attempt. A search also reads the node's pending transfers, and the expiries of protocol version 1,
whose markers hold no attempt. It caches their `EndToEndId`s in memory.

A creditor has no entry for a payment that is pending or expired, so it has none to return. A node cannot see what is pending only at another node of its member.

**Also found.** By reading: a page that ended before its second row was read again with the limit 0, which is the default, and so without end. The limit now falls with each repeat.
A pacs.004 with the `OrgnlEndToEndId` `NOTPROVIDED` and an `OrgnlTxId` got "this node has no transfer". No index has a `TxId`, so it now gets `CH21` and is asked for an ID.

**Cost.** Each search walks the pending transfers. The index is rebuilt once, which the upgrade from 0.2.0 does anyway. A recall by `EndToEndId` of a payment that was sent again
under a new UETR after an expiry is ambiguous, as it was after a rejection.

**Tests.** `TestRecallOfAnUnpaidTransferDoesNotTakeAnEarlierOne`, `TestSearchByEndToEndIDFindsPendingAndExpiredTransfers`, `TestReturnWithoutAnEndToEndIDIsAskedForAnID`.
