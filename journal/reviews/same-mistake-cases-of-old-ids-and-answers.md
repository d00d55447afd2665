# The reports' other cases: old IDs, early answers and monitoring

Each report on release 0.4.0 lists other places with the same mistake. A model compared those on old IDs, on answers before the catch-up and on monitoring with the journal, and with the code where the journal was silent. It ran none on real processes.

| Report | Other case | State |
|---|---|---|
| `faulty-node-pays-old-id-again` | The audit's window; the signing reference | Fixed: `TestAuditReportsAnIDThatPaysTwice` |
| `reused-id-reports-last-use` | A node without the first payment; a return of the second | Version 5 gives the second use no entry. |
| `successor-pays-expired-id` | The latest ID time; expired content; expiries of version 1 | Fixed, except at another member's node after a closing by 0.4.0 |
| `successor-repeats-return` | camt.056 | Fixed by the same rule |
| `unverifiable-id-pays-twice` | A setting that is left on | It has no effect. |
| `successor-reopens-closed-accounts` | A member that returns | Genesis has its policies. |
| | Issuers' caps | Not changed. The manual tells founders to lower them, so a subtraction would count twice. |
| `empty-node-answers-after-stall-timeout` | A restored backup; the guards | Fixed. Its threshold [was too low](../bugs/lying-signer-confirms-old-ledger.md). |
| `late-clock-marks-old-checkpoint-current` | Readiness, `cursor=latest`, known IDs, tokens | They read the same state. |
| `earlier-settle-by-is-ignored` | A shorter `expires_at` | Not changed: [the response has the stored expiry](../bugs/earlier-settle-by-is-ignored.md). |
| `clock-step-in-partition-jumps-ledger-time` | A signer with an overridden clock | Not changed: fewer than a third of those move no other signer. |
| `settle-by-timeouts-starve-policy-timeouts` | Buffered batches resume by member index | Not changed. By calculation, the buffer's 64 MiB drain within about 15 chain blocks. |
| `pending-listing-omits-tentative` | A tentative cancellation | Only terminal states are compared. |
| `cancelled-marker-has-two-outcomes` | The embedded attempt is not checked | It concerns only its signer's own ID. |
| `pending-acceptance-repeat-is-refused` | The deadline of a pacs.008 | `prepareRequest` checks it only for a payment that was not sent. |
| `blocked-vote-log-counts-as-voting` | The block log | Fixed: `TestEveryNodeNamesASignerWhoseLogIsBlocked` |
| `rejected-reservations-raise-no-alert` | The help text, `DS02`, the creditor's metric | Fixed |
| `intermediate-certificate-expires-unwarned` | A renewal | Fixed: `TestCertificateIsValidOnlyWhileItsWholeChainIs` |
| `status-blames-signers-for-missing-producers` | A signer that is no producer | Fixed: `TestDiagnosisNamesTheCause` |

## Leads that remain

- An operation that a suspension ends has the `reason_detail` "the member cancelled the operation".
- A cancellation replaces its row's expiry. If that passes in a stall, later rows are sent while a copy of the row can still pay.
- Over the byte quota, a decision is copied out of a mixed batch, and can overtake the transfer that its `after` names.
- A successor forgets which keys were replaced. A camt.053 can have amounts of 20 digits, and its schema allows 18.
- `dialPeer` stops at the first address that rejects the handshake.
