# Bug: return-without-scope-hides-missing-original

**Found by** an independent tester (a model), testing client programs. **Promise:** E20.

**Trigger:** a token without `read_memos` sends a pacs.004 with only an `OrgnlUETR` that the node lacks. It gets 403 `missing_scope` instead of `NOOR`, or of 503 at a node that is not current.

**Cause:** `findOriginal` checked the scope whenever nothing matched.

**Fix.** It checks the scope only if the search was by `EndToEndId`, or found a transfer whose data differ from the stated ones.

**Cost.** None beyond the [wait](lagging-node-refuses-valid-return-message.md) of each `NOOR`.

**Test.** `TestUnknownIDOfAnOriginalNeedsNoMemoScope`.
