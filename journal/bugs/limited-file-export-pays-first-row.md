# A token's limit let one row pay alone, and the export paid it again

**Found by** an independent tester (a model), testing with a record of clients' requests.

**Symptom.** A limit or an approval threshold refused all rows of a file but one. Its export under new IDs, sent with another token, paid that row again.

**Cause.** A refused row has no entry, so the ledger showed one equal payment, which is a separate one. An overload, an interruption or a cancellation can leave the same.

**Fix.** A file of several rows without a reference states a digest of its rows in place of one. The export has the same digest, so one payment refuses it. The node keys that digest with the memo key.

| Option | Why not |
|---|---|
| Hold every row if one is refused | Each new kind of refusal needs the rule again, and an interruption has none. |
| Digest only the public fields | It refuses a daily file whose amounts repeat, for its one row with a constant memo. |
| Both a reference and the digest | An origin has six bytes, and three must tell the IDs apart. |

**Limit.** If the export has other rows too, or only one of the two has a reference, or their references differ, the single payment still counts as a separate one.

**Cost.** One hash per row. A file without a reference in which one ID was replaced is now refused, so a case of `TestOwnEqualRowDoesNotHideARowWhoseIDIsReplaced` now expects that. Two new cases, which add a row, keep its former thresholds.

**Test.** `TestExportIsRefusedIfATokenLimitLetOnlyOneRowPay`.
