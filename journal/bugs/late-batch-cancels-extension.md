# A secondary's late batch made the primary cancel its extension

A lead of two independent testers (models), testing the ledger's rules and a record of clients' requests. It was shown in a Go test only.

**Symptom.** A secondary node acknowledged an extension. Its batch with the earlier expiry reached the primary, a producer, after that expiry. The primary wrote a marker, which canceled the extension.

**Cause.** The primary took every expired batch of its member for a request to confirm that expiry.

**Fix.** It ignores those of its member's listed nodes, which write their own markers. A removed or replaced node's handoff still counts.

**Cost.** None.

**Test.** `TestLateBatchOfTheMembersOtherNodeCancelsNoExtension`.
