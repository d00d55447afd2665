# Bug: first-release-reference-case-pays-twice

**Found by** an independent tester (a model), testing messages.

**Promises:** G4, G5 (the case of a reference does not matter), G19.

**Symptom.** Release 0.1.0 paid a pacs.008 without UETRs under `--reference january`. After the upgrade it paid again under `January`, with exit status 0. With a permanent defect, it got a group `RJCT`.

**Cause.** That release hashed the exact reference into its IDs, and `checkContentID` looked up only the stated one.

**Fix.** For a file that no later release has started, `checkSpelledContentIDs` looks up the first four payments under the common spellings: each of up to four words in lower case, in upper case or
capitalized. A started file is exempt, so that it can be finished.

**Cost.** Up to about 340 more IDs for a new file, in three requests. A reference of one word adds 8.

**Test.** `TestContentIDIsFoundUnderAReferenceInAnotherCase` failed without the fix.

**Open.** An original such as `janUary`, or one with extra spaces, is not found. A reference of n letters has 2^n spellings, and the ledger holds only hashes of it. Refusing every payment that equals
one of 0.1.0 would refuse next month's file. The expected-failure test is `first-release-reference-case-pays-twice.py`.
