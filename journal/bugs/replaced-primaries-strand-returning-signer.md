# A returning signer could not catch up from promoted secondaries

Found by an independent tester (a model), testing the signers. The reproducer is `replaced-primaries-strand-returning-signer`.

**Symptom.** Three of four signers ran, and nothing was final for over two minutes.

**Cause.** A holder requested only whole blocks, which only the removed machines had.

**Fix.** A holder needs a block whole only to vote for it. If the next block of its finalized history has been missing for 5 s and four requests, it asks for the queued blocks filtered, alternately from the peer that sent their headers and from any peer. The replica accepts only the hashes of that request, so no unfinalized block arrives filtered. A server whose block lacks the requester's own memos takes them from its archive.

**Rejected.** Filtered blocks alone passed the unit test and failed the reproducer, because the returning signer was the creditor, and no subscriber's block had its memo. A snapshot at each promotion would not help at a closing or after a restore.

**Cost.** Each epoch of such history waits 5 s. A holder that was cut off during its catch-up may take some blocks filtered, and downloads their memos for the archive later.

**Left.** An operation without a position has no entry in the archive. A block with such an operation of the requester still needs a holder's copy, or a later snapshot.

**Tests.** `TestReturningSignerCatchesUpFromSubscribers`.
