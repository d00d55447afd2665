# The design of protocol version 4

**Status:** In force. [A review](../../reviews/version-4-design-review.md) corrected it. Each rule's own entry has what was built and where that differs: [1](one-outcome-per-id.md), [2](expiry-as-outcome.md), [3](fingerprints.md), [4](manifests.md), [5](../ledger/deadlines.md), [6](../security/fences.md), [7](dated-ids.md), [8](../submission/sequences.md). Its upgrade steps and local fixes are proposals; [the manual](../../../docs/upgrades.md) has the present ones.

Most payment bugs have one cause: a node decides from facts that another node can still change. In version 4, **nodes decide only from immutable entries, and execution settles every race.**

Terms, known issues and "today" are those of release 0.3.0. Build rules 1 and 2 first, then 3 and 4; the others are independent.

Line counts are whole files without tests: about 4,000 go, and an estimated 1,800 come. Times are single-core microbenchmarks. A single JSON transfer under the root token costs nothing more. A repeat's comparison ignores the new extensions.

## 1. An ID has one entry

Every outcome is permanent, as in TigerBeetle and Stripe. Same-ID retries and expiry extensions go.

- An unpaid outcome states a `retry_id`: its ID with the 74 bits that are random in a UUIDv7 replaced from its SHA-256. A retry is an ordinary operation under that ID, so racing retries collide. Files use the same chain.
- The UETR stays in the memo, and the search indexes it. The creditor's check of a memo allows an ID up to 64 retries from that UETR.
- The new kind `cancellation` consumes an unused ID, which reads `rejected` (`DS02`). It holds the attempt, if known.

**Deletes** 1,260 lines: announcements, both waits, tombstones, superseded listings. **Breaks:** `retry_of` gets 422, and a later `expires_at` returns the stored state; send `retry_id`. **Property:** all terminal answers for an ID are equal, at every node, forever.

## 2. Expiry is an outcome

An authorized operation that executes after its expiry gets an `expired` entry, if its cited slot is in the newer half of the duplicate window. The cited hash is not checked. Any node simply resends a batch until it has entries. Any earlier execution of that batch is still in the window, so replay is safe.

- Markers go. Unregistered keys write nothing, and identity keys only `token_revocation`.
- A suspended member writes only expiries, cancellations and fences.
- Under a new key or after that half, a node signs again with the original expiry, once its history covers the attempt. For a client's batch it responds with 409: sign again.
- Events come only from entries. Stored local expiries stay readable.

**Deletes** 370 lines: marker requests, proofs, forwarding, retired keys. **Breaks:** without a payment key, attempts stay `pending`, because only a registered key distinguishes member and thief. Rule 6 makes registering one at once safe. **Property:** only a currently registered payment or administration key consumes a chosen ID.

## 3. Fingerprints

Every file or message row, and every return, carries an extension. The request states the origin, and the node adds the rest.

|Field|Value|
|---|---|
|`fingerprint`|16 bytes of an HMAC under the newest memo key, and its generation|
|`origin`|6 bytes: zero for a stated ID, UETR or `RtrId`; otherwise a hash of the reference, or of a return's ID|
|`checked_slot`|The checkpoint through which the node checked its history|

|Input|HMAC covers|
|---|---|
|CSV|Creditor, credit account, amount, currency, memo|
|pacs.008|Creditor, amount, currency, `InstrId`, `EndToEndId`, `TxId`, both customers' names and accounts|
|Return|The original's position|

**The node** indexes its history by fingerprint. It refuses a row if one of another origin, or that one's retry, is paid or reserved, and is at most 14 days old, has the same `MsgId`, or follows this reference's first manifest. Returns have no age limit; one with a stated ID is refused only for an equal amount. The command checks all rows first. Equal rows with and without an ID in one file are refused too.

**Execution** requires the expiry to be within `max_lifetime_ms` of `checked_slot`. It rejects with `AM05` if another origin wrote the fingerprint after `checked_slot`, and with `FF01` for an outdated generation. Applying or reserving writes (member, fingerprint) → (slot, origin) to an index like `idindex`, which snapshots include. It keeps only `max_lifetime_ms`.

The node covers everything through `checked_slot`, and execution everything after. Origins replace occurrence numbers, which change when files are split or merged. Different stated IDs remain different payments.

`--allow-equal-payments` states a deliberate second payment, like Nacha's file ID modifier. It skips both checks and still writes the fingerprint. Without that statement, a mistyped reference and an intended repeat are identical input.

**Costs** such rows 32 bytes, 0.7 µs at the debtor, and one index read and write (estimated 2 µs); 45 MB at 8,000 rows/s. **Deletes** 790 lines: spellings, similar references, the UETR search. **Breaks:** rows without IDs that recur within 14 days need the flag or a distinct memo. **Property:** without the flag, all payments of a fingerprint within 14 days have one origin.

## 4. Manifests and the barrier

The new kind `note` consumes an ID and holds a label. It needs no approval and gives no event.

A reference's manifests are notes under `hash(reference, 0)`, `hash(reference, 1)` and so on; other entries there are skipped. Each has the count and keyed digest of the rows without IDs, and a retry flag. First attempts keep today's `deriveID`. For each ordinal within the last count, the first unused ID is *open* if it is the first attempt, or its predecessor ended unpaid before the last retry manifest.

A run with a reference:

1. Refuses a file that does not start with the last manifest's rows, unless no ID is open and every paid or reserved row is unchanged. `--cancel` cancels the open IDs.
2. Writes the next manifest if there is none, the rows differ, or it retries. It waits for finality, and restarts if another took that ID.
3. Sends open IDs and rows with stated IDs.

So every ID is bound to one content before it leaves. New references are case-folded, without Greek accents and Turkish dots.

A row's report follows its retries, so it can be stale. A retry is therefore acknowledged only once it has a final entry. Before reporting an earlier run's failure, or searching for an original without its ID, the node passes a **barrier**: it finalizes a note with a random ID, shared by the requests that arrived before it. That checkpoint provably follows them, with no clock or new message.

Other reads need no ReadIndex: terminal answers are permanent, and a 404 or balance names its checkpoint. Add `min_ledger_size`, which the Go client sets, for monotonic reads. No barrier reveals another node's pending payment; only a cancellation makes absence final.

**Costs** one entry and one finality per manifest or barrier. **Deletes** 600 lines: segments, revisions, moved rows, the 4 s wait. **Breaks:** a reference with paid derived IDs serves no other file. **Property:** every paid derived ID matches the last manifest, and reports are linearizable.

## 5. Deadlines

The extension `settle_by` is an absolute ledger time, at least the expiry. The debtor sets it from the message's earliest deadline. The reservation stores it. After it, execution rejects an acceptance (`TM01`) and generates the timeout, also in a stall.

The policy's timeout becomes a minimum: it fires only in a block whose *anchor* has passed it.

**Costs** such transfers 9 bytes. **Deletes** 200 lines. **Breaks:** deadlines are public, and a decision just after a policy's `decision_deadline` can apply. **Property:** nothing settles after `settle_by`; no policy timeout that falls due in a stall fires during it.

## 6. Fences

- A named token's operations and counter legs carry a `credential`: 8 bytes of its name's hash, and the ledger size at its creation.
- A revocation also writes a `fence` with the payment key, and succeeds only once that is final. Keyed state keeps (member, name hash) → position for `max_lifetime_ms`. Execution rejects (`DS02`) credentials created at or before it.
- After a key's revocation or voted replacement, or a suspension, nodes send cancellations for everything admitted earlier. They never sign it again as a payment. The outbox logs the epoch of admission.
- An `update` states the member's `revision`, which every change of its nodes or keys increments. A mismatch is rejected. `revoke_payment_key` is unconditional.

**Costs** a named token's transfer 16 bytes and at most 0.2 µs. **Deletes** 80 lines and the runbook's one-hour waits. **Breaks:** drain a token before a routine revocation. **Property:** nothing of a credential applies or reserves after its fence.

## 7. Dated IDs

Telling an old random ID from a new one needs stored data per ID: 12 GB a day at peak. A commitment still needs that data for proofs, and an erasure-coded archive only makes its loss rarer. So refuse what cannot be checked, as Canton does.

An ID is *dated* if it is a UUIDv7 with a time before 2100. Execution gives it no position if that time exceeds the cited block's by over `max_lifetime_ms`. A node that lacks older IDs admits only those dated at least that long after its ID index begins. The Go client signs for other members' nodes only dated IDs from the newer half of the window.

**Costs** one comparison. **Deletes** 260 lines of creditor queries, `accept_unverifiable_ids` and `not_sent_before`. **Breaks:** failover through other members needs UUIDv7. A member whose history no node or backup holds can send no files or messages. **Property:** no ID pays twice, under any loss of history.

## 8. Sequences

An ordered request that spans batches gives each the batch extension (`sequence`, `first_row`); `sequence` is 8 random bytes. Keyed state holds each sequence's `next_row`.

- A batch executes if `first_row` ≤ `next_row`, and advances that once all its rows have entries.
- Otherwise it is buffered in keyed state, in a `memoryPool` of 64 MiB. With a full pool or a reference over 30 s old, it gets no position and is resent.
- Each chain block, after its timeouts, executes the batches that became due, with every check.
- A sequence is deleted after 30 s without progress. Then, or after a restart, the node starts another for the remaining rows.
- A request with `after=ID` continues that pending row's sequence, so files stay ordered across requests. An unknown ID gets 409.

Skipping instead of buffering took four times the rounds and bytes in a simple model.

**Costs** a buffered 500-byte row 2 µs and 1 KB of chain log; requests within one batch, nothing. Measure `payroll` and the peak rate before merging. **Deletes** 480 lines: row order, dependencies, surpluses. **Breaks** nothing. **Property:** a request's rows execute in their stated order.

## Upgrade

- Upgrade clients and verifiers, then each member's nodes together, then vote. Retries and rows without IDs get 503 while a node of the member runs an older release or holds its attempts.
- Until activation, nodes write notes as `token_revocation`, check fingerprints only in their history, and send ordered batches singly. They still write markers with the payment key, so 131 lines stay for one release.
- For one window afterwards, a marker counts as its ID's entry. Pending same-ID retries become duplicates.
- Old chains resolve as today, and become permanent. Files follow old retry IDs and references that have entries.
- The index rebuild fingerprints old outgoing transfers and returns. A row without an ID whose *latest* equal payment predates activation is refused at any age, so recurring files need the flag once. Keep the exact-reference check of 0.1.0.

## Feature pairs to test

|Pair|Required behavior|
|---|---|
|Fingerprint, gap|503 until the backfill ends, also with UETRs.|
|Fingerprint, memo key rotation|Check every generation. A node that lacks one used within 14 days requires the flag.|
|Fingerprint, refused reservation|The node sees the refusal, so the retry passes.|
|Expiry, restored outbox|Nothing is signed again across a gap.|
|Fence, stolen identity key|That key cannot fence.|
|Cancellation, reservation|The reservation stands; recall it.|
|Sequence, revocation or snapshot|Buffered batches lose authority, and survive snapshots.|

A model of the admission and execution of rules 1, 3 and 4, with lagging nodes, variants, retries, refusals and cancellations, passed 100,000 random schedules. Removing any of four checks made it fail. The rest is reasoned only.

## Every known issue

All 13 scripts that were run (†) showed their bug.

|Issues|Class|Ended by|
|---|---|---|
|`two-references-pay-twice`†, `ids-removed-pays-twice`†, `pending-file-variant-pays-twice`†, `lagging-node-pays-file-twice`, `resent-return-pays-twice`, `lagging-node-pays-resent-return`†, `first-release-reference-case-pays-twice`|Wrong payment|3; after 14 days a new reference is a new file|
|`counter-reference-is-refused`|Other|3; that refusal becomes the rule|
|`greek-reference-slows-messages`|Latency|3|
|`unpaid-report-after-retry`†, `lookup-reports-unannounced-retry`, `superseded-rejection-returns-after-pruning`|Wrong answer|1|
|`version-1-restore-repeats-expiry-event`|Wrong answer|2|
|`identity-key-consumes-ids`, `revoked-key-blocks-id`, `revoked-key-expires-future-id`, `replaced-keys-expire-future-id`|Security|2|
|`declined-retry-blocks-file`|Other|4|
|`accepted-after-message-deadline`†, `policy-change-passes-deadline`|Wrong payment|5|
|`short-timeout-runs-in-stall`†|Other|5|
|`rotation-pays-stolen-transfers`†, `revoked-token-offer-pays`†, `stranded-update-changes-promoted-node`†|Security|6|
|`unverifiable-id-pays-twice`†|Wrong payment|7|
|`down-creditor-blocks-file`|Other|7|
|`bulk-row-overtaken`†|Wrong payment|8|
|`cut-off-primary-blocks-secondary-debits`, `unfunded-rows-are-rejected-slowly`|Latency|8|
|`version-1-expired-id-is-paid`|Wrong payment|Old versions' removal|
|`two-proposals-stop-ledger`, `released-node-enacts-unsafe-change`, `old-versions-lack-governance-rules`, `block-limit-floor-doubles-filler`|Security|Removal|
|`suspended-attempt-stays-pending`, `old-secondary-loses-token-exchange`, `offer-repeat-is-charged-after-upgrade`|Other|Removal|
|`large-label-blocks-return`|Other|Removal; allow 32 KiB proofs for stored transfers|
|`rollback-pays-file-twice`|Wrong payment|Local: the 0.1.0 command also pays twice on version 3 (reproduced). Make `duplicate_window_ms` in `/v1/network` a string: the 0.1.0 and present commands then stop before sending.|
|`truncated-csv-exits-zero`†|Wrong answer|Local: require a final `total` row or `--control-sum`|
|`time-of-day-moves-at-midnight`|Wrong payment|Local: take the day from `IntrBkSttlmDt` or a past `CreDtTm`, else refuse|
|`down-node-hides-payment-from-recall`|Wrong answer|Local: require the original's ID, or `OrgnlMsgId` with its identifiers|
|`reversed-timeout-shows-wrong-memo`|Wrong answer|Local: compare the ID in `openOriginalMemo`|
|`sole-holder-shifts-times`|Wrong answer|Local: a sole holder's times count as disputed until confirmed|
|`backfill-ignores-earlier-range`|Loss|Local: store entries without balances; only statements get 410|
|`return-refused-for-good`|Other|Local, in execution: after eviction, a return states its earlier total and has its own origin (3). A false total costs only its signer.|
|`epochs-exhaust-memory`|Other|Local: share unchanged members between epochs|
|`promise-check-was-loosened`|Other|Local: delete the exemptions that 1 and 2 obsolete; run 65 nodes|
|`crashed-third-with-real-loss`, `first-file-stalls-real-tcp`, `lossy-near-producer-delays-bulk`, `attack-onset-with-loss`, `byzantine-region-voids-reports`, `haproxy-stays-on-lagging-primary`, `slow-own-link-flaps-readiness`, `untraced-slow-runs`, `network-change-is-slow`, `reasoned-resource-attacks`|Latency|Transport and liveness redesign|
|`old-machine-images-fork-ledger`|Loss|Assumption: a rollback looks like a power loss, and over a third then equivocate. Default: watermark on another volume.|
|`retired-keys-deceive-new-node`|Security|Assumption: from genesis both ledgers are valid. Default: nodes keep their epochs outside the data directory.|
|`wrong-clocks-at-start`|Other|Assumption: identical to a long outage. Default: operations expire, and the window keeps its IDs.|
|`revocation-strands-replaced-secondary`|Other|Impossible: a thief has all that node's keys. Default: 503, naming the repeat at another node.|

## Unlisted wrong results under default settings

Reproduced, each paying twice with success reported:

- A paid CSV runs with IDs added and no reference (rule 3).
- One typing error in the reference, with the rows reordered (3).
- A `RtrId` is added to a paid return (3).
- `lindqvist transfer` without `--id` is rerun after a timeout. Require `--id` unless standard input is a terminal.

From reading:

- A stranded key update can undo a later revocation (6).
- An old ID that is signed again can pay through a faulty failover node (7).
- After a failover, a balance marked current can go backward (`min_ledger_size`).
- A tokens directory overwritten in place forgets declines and spent limits. Make a decline also a cancellation, and recount spending from the credentials in entries.
