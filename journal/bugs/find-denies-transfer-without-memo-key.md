# Bug: find-denies-transfer-without-memo-key

**Found by** an independent tester (a model), testing the commands. **Promise:** J24.

**Symptom.** At a node that lacked an earlier memo key, `transfer find` said that no transfer has a reference that a final transfer had.

**Cause.** The API stated `lacks_memo_key`, and the command did not read it.

**Fix.** Without a match, the command says that it cannot know, and why. With matches, it says on standard error that others can be missing. The flag of any page counts.

**Test.** `TestFindReportsAMissingMemoKey`. The tester's script passes.
