# Flaky tests of the commands and of real processes

One failed test fails a CI run. A model repeated the full tier of the commands, the tools and the tests of real processes
6 to 17 times per package, with about 200 runnable threads on the machine. No failure was a wrong answer of a node.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `TestNodesUseDatagramsBesideOneWithBlockedUDP` | 1 of 14 | A starved node refused requests as stalled, so the report had a latency of `"inf"`, which `bench.Number` could encode but not decode. | `UnmarshalJSON`. The test already accepted a missed latency limit. |
| `TestEachRequestOfAFileFollowsThePreviousOne`, with `-race` | 4 of 16 | The fake ledger finalizes nothing. After 12 s its node rightly refused more requests. | The tests of large files start with a checkpoint ahead of the clock, or have a heartbeat. They pass with a pause of 13 s inserted. |
| `TestOnlyANodeWithItsHostInItsCertificateGetsRequests` | 6 of 160 | HAProxy limits a check's TLS handshake to its interval of 400 ms, and needs ten good checks in a row. | This test alone uses a copy of the configuration with checks of 3 s and `rise 1`. Under heavier load, side by side: 21 of 30 failed before, 0 of 40 after. Longer timeouts alone left 9 of 56. |
| `TestUnsignedBackupOfAReadOnlyLedgerGetsItsHistoryButServesNothing` | Always, at a date before its fixture | The fixture's last checkpoint must be old. | Its nodes get a clock 48 hours after the genesis. |
| `TestMembersFollowTheGovernanceManual` | None; found by reading | A timeout of 1 s could replace the expected 403. | The default timeout. |

To test other dates, build with `-overlay` and a copy of `time/time.go` whose `Now` adds an offset. The compatibility tests
ran at 12 offsets from -100 days to 4.5 years, and the commands' tests at midnight UTC in 2026 and 2030.

Two wrong guesses: `TestGuides` never failed in 48 extra runs, because each read at another member waits. An expiry of 1 s
cannot pass before its submission, because the node compares it with the ledger time, which stands while the producers are down.

One dependence on speed remains. `TestRetryIsAcknowledgedOnlyByAFinalEntry` must start its request within 500 ms.
It never failed so, and failed 1 of 60 runs with 5 ms.

## Two timeouts and a lagging secondary

A later search repeated the tests of the client and the commands, also with random delays of single goroutines. None of its failures was a wrong answer.

| Test | Evidence | Cause | Fix |
|---|---|---|---|
| `TestSecondaryNodeIsRegisteredPromotedAndRemoved` | 1 failure with random delays; 2 of 2 if the secondary commits 1 s late | It signed a promotion at the secondary right after an update at the primary. The promotion cited a block before that update, and was rightly refused. | It waits until the secondary has entered the primary's epoch. |
| `TestSignedBatchesFailOverAndPayOnce` | 1 failure under load, whose log lacks the cause; 1 traced failure in 110 runs, most with random delays | The working node had one attempt, with 2 s for all receipts of a large batch, which take 0.9 s with the race detector. A timeout after the last receipt counts as no progress, and the fourth attempt went to the failed own node. | Each batch has a new client with three attempts. The last one has the request timeout of 30 s. The test still fails if the client skips that node. |
| `TestRetryOfAnEarlierReleaseInTransitPaysNoRowTwice` | 1 failure with the race detector on an overloaded machine | The command's timeout of 1 minute includes a second plan, which looks up all row IDs. With the race detector that takes over 10 s of CPU time. | `--timeout 5m`. With a delay of 2 s per look-up it failed before, and passes. |
