# Bug: cited-tests-skip-the-default-version

**Found by** a review (by a model) of the tests that docs/guarantees.md cites.

**Symptom.** Each of its 210 tests ran alone, with temporary logging in `NewNetwork`, `NewEpoch`, `IsVersion2` and `IsVersion3`.

| Tests | Before | After |
|---|---|---|
| Run on version 3 | 48 | 169 |
| Run only on version 1 or 2 | 133 | 13, which that page lists |
| Read no version | 29 | 28 |

**Cause.** The shared fixtures start on version 1 or 2.

**Fix.** `versiontest.RunOnVersions` runs a test on version 3, and in the full tier also on its earlier version. The fixtures take the version from the
subtest's name, so their other callers and the golden vectors are unchanged. Seeds and limits are unchanged.

No failure on version 3 was a bug of the node. Each came from an older rule in the test:

- The models and the store's oracle lacked the slot in a leaf, the bounded advance of the duplicate window, the redemption of opening balances, the limit on unused extensions, and the timeout that a stall returns.
- Set-ups lacked proofs of possession, declarations of readiness, a fourth producer, or entries that advance the duplicate window.
- Four expectations depend on the version: the cited bytes of equivocations, the position of a recovered signer's first vote, the stored expiry that a restore copies, and the refusal of a marker's ID.
- `BugNoChainCheck` changes only the voting of version 1, so none of 1,000 seeds caught it. `BugNoSlotChainCheck` is its equivalent, and is caught.

**Cost.** The changed tests and the simulator take 103 instead of 142 CPU seconds in the quick tier, which no longer runs the older versions of
`runOnEachVersion`. Three slow tests of version 1 also moved to the full tier. There, the added subtests sum to about 300 s on a loaded machine, 153 s of them in
`internal/server/node`, mostly idle. The race detector runs the quick tier, so it now sees these tests on version 3 only.

**Tests.** Every caller of `versiontest.RunOnVersions`, which fails if no fixture selected the version.
