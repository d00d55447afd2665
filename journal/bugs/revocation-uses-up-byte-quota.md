# Ending a thief's payments kept the member from paying

A tester (a model) submitted 20,000 transfers with memos of 2 KB, revoked the payment key, and registered another. Half a minute earlier, a suspension had ended a similar request.
The devnet had four producers. The 15,775 cancellations took 130 s. A new transfer was acknowledged and still pending after 30 s, and a later one got 429.

## Cause

A cancellation holds its attempt and is a rejection, so the [byte quota](../decisions/submission/byte-quota.md) charged it eight times: about 250 MB, which is all four producers' buckets.
The same applied to operations that a fence or a cutoff rejects.

## Options

| Option | Result |
|---|---|
| Omit the attempt from the cancellation | Other nodes could not show what was cancelled, and fenced transfers would still cost eight times. |
| Exempt cancellations from the quota | The exempt bucket has 4 MiB, and revocations need it. |
| **Charge these three outcomes once, like an expiry** | Chosen. They cost no less than an applied transfer of the same size, so a flood gains nothing. |

The same run then ended 14,103 cancellations in 2.9 s, and the new transfer was final after 1.3 s. `TestRevokedAndCancelledOperationsHaveNoRejectionCost` failed before.

## Not fixed

During those 130 s the router sent 1.5 GB, because it keeps resending the batches that producers refuse for the quota.
