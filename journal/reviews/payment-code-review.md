# Review of the payment and command code

## Problem

The code that handles money and user input had been checked mostly by tools. This is one reading of the ledger, protocol,
governance, memo, receipt, audit, client, payment file, command, ceremony, configuration, backup, console and API packages,
with wrong input on a devnet. It did not cover consensus, storage, the outbox, or most tests.

## Faults fixed

| Fault | Effect | Fix |
|---|---|---|
| A row whose memo was corrected after an expiry took a new ID | The old file sent the expired ID again without a question: 20.00 left the account for a payment of 10.00. | The row takes the expired ID, so the old file conflicts. |
| An empty flag meant its default | `--id "$UNSET"` paid under a random ID, `--reference` changed every ID, and `governance --output` submitted. | An error. |
| The client repeated a wait that the node had skipped | 1,620 to 2,880 requests in 300 ms, and only to a node that is overloaded. | One request per second. |
| An export with a damaged first frame was truncated before any request for its entries | With a pruned node, only the header remained. | Position 0 is fetched first. |
| A removed member kept its BIC and clearing ID in the directory | No file could name a successor by them. | The successor has precedence. |
| A file did not check the creditor's state | The rejection consumed a stated ID. | Nothing is sent. |
| `data_directory` could contain the keys | The API token could download them in a backup. | The configuration is refused. |
| `--currency JPY:2` was accepted | An exponent can never be changed. | An ISO 4217 code keeps its exponent. |
| A CSV statement did not say that its node was stale | It looked complete. | A warning. |
| A statement `to` beyond the year 9999 in UTC; invalid UTF-8 in a URL; a token file with a byte order mark | A retryable 500; an empty body; a 401 | A problem; the mark is skipped. |

A second reading of the defaults and caveats in the API, governance, payment file, network and privacy documents found these.

| Fault | Effect | Fix |
|---|---|---|
| A request was checked against the epoch before the node's status | A syncing node gave a permanent 422 or 403 for a new member, currency or key. | 503 while the checkpoint is not current. |
| `IntrBkSttlmDt` was ignored | A future-dated payment was made at once, irreversibly. | An error, unless a flag permits it. |
| The client accepted `http` to any host | A mistyped scheme sent the token and the memos in cleartext. | Only loopback is accepted. |
| Ledger pages and look-ups ignored unknown parameters | `form=100` read from position 0, and `omit_memo=true` returned the memos. | 400. |
| Two open proposals replaced the same values | The second reverted the first. | [A hash of what is replaced](../decisions/governance/governance-state.md#a-proposal-could-revert-another). |

Of 153 resaved forms of a payment CSV, a pacs.008 file and a balances file, none was misread.

## Faults that remained in release 0.1.0

Since then, [new IDs](../decisions/payments/payment-file-ids.md) have fixed the first two, [verification](../decisions/api/failover-verification.md) the third, and
[forwarded batches](../decisions/payments/id-life-cycle.md) the fifth.

| Fault | Why it remains |
|---|---|
| The search for earlier payments ends at the first unused IDs of a series. After a lost disk, an unused ID can precede a paid one, and a file from which that row was deleted pays again. | No bounded search closes it, and one more ID per row would double the look-ups of a new file. It is documented, and stated IDs avoid it. |
| A rerun of a file without stated IDs pays the successor of a creditor that was removed in between. | It needs both governance changes between two runs. Any other row that was sent makes the command ask. |
| The Go client returns a failover node's answer unverified. | Failover nodes are off by default. `expired` and errors have no proof, and a receipt per transfer would cost milliseconds each. The manual says what to confirm. |
| A second `init` after a lost disk creates a vote log that looks intact. | Nothing local tells it from the first, and founders that all started in recovery could never vote. The restart query finds the lost votes as it does for an old disk. |
| A client-signed attempt gets no expiry marker, so after a lost disk its ID can pay through `/v1/transfers` without `expires_at`. | The accepting node may belong to another member, and cannot sign one. A repeat of the signed batch never pays. |
| `receipt.Entry` repeats the fields of `receiptbuilder.Entry`. | The public type needs its own documentation, and the conversion fails to compile if they differ. |

## Suspicions that the reading did not confirm

| Subject | Finding |
|---|---|
| A counter leg cites no block, so its expiry can be far away | It executes only within one maximum lifetime before the expiry, which the duplicate window covers. |
| The currency library could have display digits instead of ISO 4217 exponents | They were the ISO ones for 15 currencies, among them IQD, IDR and LBP. |
| A refused part of a file could leave unused IDs before used ones | The retry of the refused items fails as a whole, which ends the run. |
