# Bug: first-release-message-reported-rejected

**Found by** an independent tester (a model), testing the operator's tools and upgrades, on commit b4dc4b0.

**Promise:** G19 (a group `RJCT` means that no ID was sent, so the bank may refund). X19 narrows it: the changelog says never to run a file of 0.1.0 with a later release.
The command has a guard for that mistake, and here it states the opposite of the truth instead of refusing.

**Trigger:** the 0.1.0 command pays a message without UETRs that has `SttlmMtd` `INDA`, and reports `ACSC`. After the upgrade, the same command line with the newest
program replaces that report by `GrpSts` `RJCT`, although both transactions are final. 3 of 3 runs. With `CLRG` (`--control`), the guard refuses the run and keeps the report.

**Cause:** `convertTransaction` (internal/paymentfile/pacs008.go) returns the `permanentError` of `checkInstructions` before it sets the creditor, amount and currency.
`isWhollyUnpaid` then calls `deriveContentID` with those empty fields, so `checkContentID` looks up the wrong ID. By the code, every other defect of `checkInstructions`
(such as an intermediary) and `POST /v1/iso20022` have the same result; those were not run.

**Fix:** `setIdentifyingFields` sets those fields before any check, also for the transactions after the 20th defect. If the creditor's agent does not resolve, the content ID
is unknown and the group is not rejected, since 0.1.0 had other rules for agents. The rerun now reports `PDNG` for the group, as for any other invalid copy of a paid message.

**Cost:** a message with a permanent defect and an unknown creditor in a transaction without a UETR gets `PDNG`, or 422 over HTTP, instead of `RJCT`.

**Tests:** `TestMessagePaidUnderAContentIDIsNotRejectedAsAGroup`, `TestMessageWithAnUnknownContentIDIsNotRejectedAsAGroup`.
