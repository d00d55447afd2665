# Bug: first-release-payment-loses-references

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promises:** G23 (a return applies to *the one* final transfer that matches), G27, K2. No fault is needed.

**Trigger:** member-000 pays a pacs.008 with the 0.1.0 command (EndToEndIds `INVOICE-1` and `RENT`). All nodes upgrade and activate version 3.
member-002 then pays the same creditor, also with `RENT`. The creditor's search lists both `RENT` transfers.

| Request at the creditor | Result at b4dc4b0 | `--control` (the newest command pays the first message) |
|---|---|---|
| pacs.004 with only `OrgnlEndToEndId` `RENT` | 200 `ACSC`: **100.00 USD go to member-002** | 422, "can identify more than one transfer" |
| pacs.004 with the correct `OrgnlUETR` and `OrgnlEndToEndId` | Permanent 422 `NOOR` | `ACSC` |
| camt.053 | No `EndToEndId` or parties for those entries | Has them |
| `format=pacs.008` | `EndToEndId` `NOTPROVIDED`, and the banks as `Dbtr` and `Cdtr` | The stated values |

The wrong payment needs a return without a UETR, debtor agent or original amount that tells the two apart.

**Cause:** 0.1.0 wrote `{"format_version":1,...,"message_id":"january","payment":{"end_to_end_id":"INVOICE-1","debtor_name":"Ada","creditor_name":"Bo"}}`.
`iso20022.FindEndToEndID` reads that format, so the search finds it. `decodeTransfer` does not, so `Transfer.BuildPayment` takes the memo for text and sets
`EndToEndId` to `NOTPROVIDED`. `parser.isOriginal` (internal/paymentfile/original.go) then drops the candidate. camt.056 uses the same function (not run).

**Fix:** `decodeFormat1Memo` reads that format. `BuildPayment`, and through it `isOriginal` for both message types, and the statement take its fields as far as the schema permits them.
`DecodeMemo` still refuses it, so the comparison of a rerun and the JSON form of a transfer are unchanged.

**Limits:** format 1 has no `InstdAmt` and no `ClrSysRef` of the debtor, and 0.1.0 could cut a long name. A return or recall without the transfer's ID that states such a value does not match that transfer.
An account is written as an IBAN if it has that pattern.

**Cost:** one comparison of a prefix per memo. In XML, such a memo no longer appears as JSON text in `RmtInf`.

**Tests:** `TestReturnMatchesTheReferencesOfAFormat1Memo`, `TestFormat1MemoKeepsItsFieldsInMessagesAndStatements`, `TestFormat1MemoWithInvalidFieldsGivesAValidMessage`.
