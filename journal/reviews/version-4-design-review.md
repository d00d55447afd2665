# Review of the design of protocol version 4

**Status:** A review of [the eight rules](../decisions/payments/version-4-design.md) and of [the delivery of memos](../decisions/network/memo-delivery-options.md), before they were built.

A model that had not written the designs found these by reasoning from the designs and the code. Each correction binds, and each sequence becomes a test.

| Where | If built as written | Correction |
|---|---|---|
| Count of a member's entries | Pruned nodes cannot seed it. If it starts at zero, a wiped node fetches that many entries, closes its gap, and pays an older UETR again. | Count distinct positions from the activation on, with one predicate for execution and recovery. Earlier history stays a gap until the full backfill covers it. |
| Rule 1 on version 3 | A 0.3.0 primary acknowledges a `retry_of`. Its upgraded secondary reports the rejection with a `retry_id`. Both retries pay. | State a `retry_id` only once the activation is final. Until then, keep receiving, storing and honoring announcements. |
| Rule 2, replay | X pays at hour 0, and a client signs it again beside Y at hour 13. Anyone replays that batch at hour 24.5, so the paid X gets an `expired` entry and a `retry_id`. | Refuse a batch unless each used ID stays in the window until the cited time plus half the window. Shorten rule 7's limit for clients by `max_lifetime_ms`. Rule 6's cancellations need rule 2's history check too. |
| Rule 2, no entry possible | A removed member's transfers, and an action under a replaced administration key, stay `pending` forever. | Those two keep their local expiry. |
| Rule 3, window | With 5 days, a pacs.008 that is resent on day 6 without its UETR pays twice. Release 0.3.0 refuses it. | 5 days for CSV, and 14 for a pacs.008 with a stated `EndToEndId`. |
| Rule 5 | Reservations without `settle_by` settle past their deadline after a stall. | The creditor's own check stays for those. |
| Rule 6, suspension | The compromised node is off, so nobody sends cancellations. After the reinstatement, the thief resends a signed batch or counter leg. | Store the suspension's slot. Execution rejects (`DS02`) batches that cite an earlier block, and counter legs that expire within `max_lifetime_ms` of it. |
| Rule 8, scope | Another member reuses the public `sequence` and advances it, so rows overtake their funding row. | Key by member and sequence. Only authorized batches advance or are buffered. |
| Rule 8, detached memos | Holders and subscribers have different bytes of a buffered batch, so their state hashes differ. A node that starts from a snapshot lacks the envelopes. | Buffer the core, charge whole sizes, and keep envelopes outside the state. Drop all buffered batches at snapshot blocks and at an epoch's end. |
| Comparing descriptors | Equal texts can have different descriptors, so a repeat gets 409, which invites a new ID. | Equal descriptors prove equality. Otherwise compare the plaintext or respond with 503, as today. Ignore flag 32 there. |
| Read-only old ledgers | A new, wiped or restored node of a ledger that was founded on version 1 opens read-only, and never catches up. | Read-only disables only submission, voting and production. The node still connects, and migrates and catches up once it verifies an epoch of version 3 or later. |
