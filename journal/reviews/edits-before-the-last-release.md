# Review of the edits of tests before the last release

A reviewer (a model) that made none of these edits checked whether they weakened a test or a checker. New tests were not reviewed. A verdict without a planted fault is from reading.

## From 7a472eb5 to 144c8ea8

The scope is `.ci/run`, `promisecheck`, `knownissues`, `apitest`, the fault tests' `cluster_test.go`, and commit 144c8ea8.

| Commit | Edit | Verdict |
|---|---|---|
| 4704450c | Four exemptions of the promise check | Stricter. [Rows 14 and 15](restored-tests.md#the-second-review) have the planted faults. |
| 7198c752 | The README's test, and the list of manual scripts | Stricter. |
| cbd73f10 | `.ci/run` | Stricter. The new skip list applies only to the added pass on version 4, and the test on CUBIC runs with the scripts. |
| 66e66e75, 2fb3a600, 05002461, 0fc4819e | `apitest`: two fields of the configuration, the order of cleanups, and a restart under the lock | As strict. No assertion changed, and `ResumeNode` already required that no commit was missed. |
| cc86f144 | The expected failure `removed-machine-reaches-lagging-node` is removed. | As strict. `TestNodeThatIsBehindTakesADeclineOnlyFromANodeThatItStillTrusts` has its case. A decline that is taken at once: caught. |
| e61aec4b | `waitForStatus` logs more. An erased signer beside half of the signers must be `syncing`, and was `stalled`. | As strict. The state follows the fix 5ac3d099, and the test also requires its reason. |
| 144c8ea8 | A fixture confirms the token stores' times first. | As strict: the refusal that it removes was retryable. No gap for an unknown name: caught. |
| 144c8ea8 | The test of version 1's times waits between fetches. | **A lighter workload** with the same assertions. One witness, and a wait for all signers: both caught. No test now sends a burst of fetches, after which a signer's full queue can cost 10 s and a short page. The result is not wrong. |

## Later edits, up to 3aca3cd2

| Commit | Edit | Verdict |
|---|---|---|
| 6da9d6c3 | The tests of release 0.4.0's data take the archive as a parameter. | As strict. Only the new archive gets `AcceptStoredLedger`. |
| 154735a9, e1a8b31a | Helpers of `duplicatecheck` are extracted. | As strict. |
| 3578ac51 | A revocation on version 4 must fail after an export without a report, where it had to succeed. | Stricter on safety, and it follows the fix. No report required: caught. Its cost is that the revocation fails until the member's other node is upgraded. The script of `replaced-secondary-leg-pays` keeps its default case. |
| 131e8c62 | Two assertions on the origins of a retried file are removed, with the rule that they checked. | **Weaker, and repaired.** The tests of origins and memo keys passed if the API reported no key generation, or if a plan merged no origins. Either pays a row twice. The new `TestRowWithAReplacedIDIsRefusedIfItsFileWasRetriedUnderAnotherMemoKey` catches both. |
| cd7c9bb9 | `TestFilePathsOmitAnUnlistableSegment` is replaced, and a restore must keep a genuine chunk. | As strict. The old test required a backup that lacks entries. An ignored error of the listing, and no verification of the chunks: both caught. One unreadable chunk still fails no backup; an unlistable directory now does. |
| d1bf71cd, 8af7bc2b | A field of the configuration in `apitest`, and a script's own helpers | As strict. |
| fe872717 | A withheld transfer replaces the load's last one as the proof that one is in flight. | As strict. The load and the assertions on each outcome are the same. |
| 114c33f3 | `apitest` confirms a token store's time at the start, and twelve tests avoid midnight. | As strict. A real node does that once it is current. No gap for an unknown name: still caught. The API's tests no longer meet a store whose time is unconfirmed. |
| 77dfedeb | `TestReturningSignerCatchesUpFromSubscribers` waits until its signer has joined. | The same assertions and timeout. A signer that stops while it joins, which a third of the runs had by chance, is no longer part of this test. |
