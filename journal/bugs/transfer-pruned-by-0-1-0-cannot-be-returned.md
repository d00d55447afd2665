# A transfer that release 0.1.0 pruned could not be returned

Found by an independent tester (a model), testing the operator's tools. The return got 410, because the archive of that release lacks the later hashes of the entry's audit path.
The node now fetches them from a peer, as for [a later gap](later-gap-blocks-return.md), whose entry has the cost and the test.
`TestReturnOfAHeldTransferFetchesTheAuditPathThatALaterGapHides` shows it.
