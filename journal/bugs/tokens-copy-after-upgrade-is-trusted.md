# A copy of the tokens from just after the upgrade was not recognized

**Found by** an independent tester (a model), testing the fixes of the token store.

**How it showed.** The directory was copied after the upgrade and before the token's next payment. Once it was put back, the token paid 1,980 USD under a daily limit of 1,000.

**Cause.** `usage` got the ID of its directory only at its next write.

**Fix.** A store that has tokens writes it at the start if the ID is absent or another one. A copy from before the upgrade cannot be recognized, so the changelog asks for a new one.

**Test.** `TestDirectoryOfTheLastReleaseIsIdentifiedAtTheFirstStart`. The reproducer passes.
