# The flag that a recurring file needs let its rerun pay twice

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After the activation a monthly file needs `--allow-equal-payments`. The same command line with a mistyped reference paid it again.

**Cause.** The flag skipped the whole check.

**Fix.** `--allow-equal-payments-before TIME` exempts only older payments, keeps the ledger's check of concurrent runs, and is what a refusal prints. Existing jobs keep the plain flag, so that one no longer exempts
a payment of the last 12 hours that had the flag too. The node applies this, which also protects the command of 0.4.0.

| Option for the plain flag | Verdict |
|---|---|
| Remove it | Breaks the daily sweep of the manual. |
| Exempt only payments from before version 4 | The same. |
| A flagged payment counts for the whole window | The second day of a sweep is refused. Only time tells a sweep from a rerun. |
| It counts for 12 hours | Chosen. |

**Cost.** A job that repeats a row more often than every 12 hours must change its memo, or pass the bounded flag with the current time. Flagged rows are now searched. Execution skips its check for the plain flag, so such a run first passes a barrier.
It still pays if the first run is over 12 hours old, waits at a node that is down, or starts at the same moment.

**Tests.** `TestAllowedEqualPaymentIsNotRepeatedUnderAMistypedReference`, `TestAllowedEqualPaymentIsNotRepeatedWhileItIsPending`.
