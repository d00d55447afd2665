# One outcome per ID

**Status:** In force.

**Problem.** In protocol versions 2 and 3, a retry could follow an expiry or a lack of funds [under the same ID](attempt-chain.md). So `rejected` was true only until
some node accepted a retry, and a bank that refunded on it could lose the amount. We knew from three open reproducers:
[a report after the retry](../../bugs/unpaid-report-after-retry.md), [an unannounced retry](../../bugs/lookup-reports-unannounced-retry.md) and
[a listing after pruning](../../bugs/superseded-rejection-returns-after-pruning.md). Each earlier fix had added a wait or a search, and left the next variant open.

| Option | Result |
|---|---|
| Announce each retry to the member's other nodes, and wait (release 0.3.0) | A retry took 6 to 13 s while a node was unreachable. Other members' nodes, events and listings stayed wrong. |
| Let the client choose any new ID for a retry | Not built. Outcomes are permanent, but two operators who retry one rejection pay twice. |
| Derive the retry's ID from the unpaid ID | Kept. Concurrent retries collide in execution, which needs no message and no clock. |

The commit removed 1,669 source lines and added 866, including cancellations and [monotonic reads](monotonic-reads.md). Extensions of an expiry went too: an extension
could lose a race with the expiry at another node, so its acknowledgment promised nothing.

## Decisions

**When a `retry_id` is stated.** A node of release 0.3.0 can pay a rejected ID until the activation, so an earlier `retry_id` would let both retries pay. Checking the version
when the response is written is not enough, because the retry and the activation can both commit after the state was read. `Store.ResolveID` therefore reads the version before
its search. Events and ledger pages describe one entry, which in an old chain may be superseded, so they state a `retry_id` only for entries of version 4.

**A retry with a predecessor never executes in version 4,** even if the window holds no entry of its ID. The rejection that it names may have left the window, and
already has a `retry_id`. Token revocations are exempt, since version 3 made them name a colliding entry.

**Receipts have no new field.** Verification refuses an added field, so released verifiers would have refused the receipt of every rejection. The Go client derives the `retry_id` from the proof.

**A cancellation replaces the attempt in its outbox record.** A separate record would have needed its own resends, log entries and expiry. Requests with different content can then wait on one
record, so each is compared with the outcome by itself. With the shared resolution of other records, a transfer would have been told `final` for another's payment.

**A ledger page shows a cancellation as such.** At first it showed the cancelled transfer, as a look-up does. That row disagreed with its `operation_hash`, and named a creditor that gets no event.

**On version 3 a node only receives announcements.** It no longer tracks its contact with the member's other nodes, and always applies the limit that 0.3.0 applied without
contact: a checkpoint of at most 5 s. That is stricter, and costs availability until the activation. After a lost disk, a node of a member with several nodes gives 503 for earlier
unpaid outcomes for `max_lifetime_ms`, where 0.3.0 waited only for the other nodes' next message.

## What remains

Chains from before the activation still have several entries, so listings still look up each unpaid row. A creditor lists
[the last attempt in its own history](../../bugs/superseded-rejection-returns-after-pruning.md).

## Checks

`check-promises` lost four exemptions: a tentative retry beside its rejection, a cancelled extension, a 404 after a marker of version 1, and an omitted expiry event. Its
new promise `one-outcome` compares every terminal state of an ID from responses, events, pages and receipts. `TestOutboxFollowsTheLifeCycleModel` now requires that each response equals the ID's only entry.

The first run of `mixed-faults` (7 members, 200 transfers/s in bulk, 304,931 responses) kept `one-outcome` in 521,480 checks. It violated two other promises:

- `tentative`: an expired entry had a final event but no tentative one. The node now sends both.
- `acknowledged`: 11 transfers never got an outcome. Another member's node had acknowledged their batch, and its payment key was then revoked. That node can neither
  record the expiry nor [forward the batch](expiry-as-outcome.md). It now responds with 409, after which the check cancels the ID and requires its outcome at that node.
