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

**Cost.** A job that repeats a row more often than every 12 hours must change its memo, or pass the bounded flag with the current time. Flagged rows are now searched. With the plain flag, a rerun after 12 hours, or
while the first run is pending, still pays, because execution skips its check for that flag.

**Test.** `TestAllowedEqualPaymentIsNotRepeatedUnderAMistypedReference`.
