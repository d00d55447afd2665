# What stops a bank from going live

**Status:** Partly in force. Gap 1 became [the external signer](../security/external-signer.md), [the access log](../security/access-log.md) and [token expiry](../security/token-expiry.md), and gap 2 [the count of voters](../governance/lost-members.md) and [successors](../governance/successor-ledger.md). Gap 6 led to [refunds of daily limits](../security/token-limits.md), and [subscribers](../network/subscribers.md) address gaps 3 and 4 in part. Gaps 5 and 7 are not built, and queues and offsetting were rejected. [Fences](../security/fences.md) and [response validation](../lab/openapi-validation.md) fixed its two bugs.

Commit 4099572, tried by a model as a new user would. Ranks and sizes are judgement; sizes exclude tests.

**Build 1 and 2 now, and 3 later. None needs a ledger rule.**

## What works

Five members founded a network from the unpacked Debian package and admitted two more. A TypeScript adapter with types generated from OpenAPI sent 3,000 remittances, with screening, timeouts, recalls and returns. After 24 SIGKILLs of adapters and nodes, all 6,302 postings matched the statements.

Not tried: systemd, TLS, secondary nodes, the console, a real HSM.

## Gaps, ranked

### 1. The node cannot use an HSM, and reads are not audited

**Seen.** A PKCS#11 URI and an encrypted PEM are refused. Even the administration key, which replaces all others, must be a plaintext file. With `payment_file = ""`, transfers, acceptances and pacs.008 get 403: a Java bank must reimplement binary encoding, memo encryption and the ISO mapping. Reading every memo logs nothing. A backup is logged without token or address. Tokens cannot expire.

**Peers.** Fabric supports PKCS#11, and CometBFT a remote signer; Besu's users asked for it [1]. Vault logs nearly every request [2].

**Smallest design.** A signing protocol over a Unix socket (get public key, sign) for payment and administration keys, also in `keygen`. An unavailable signer gives a retryable 503. One log record per authenticated read, and `expires_at` on tokens. Other keys stay files. No ledger rule; 1,000 lines.

### 2. Losing a third of the signers ends the ledger permanently

**Seen** (7 signers, 10 members). Two signers disappeared. All five survivors voted to replace them: "5 of 7 required". No warning, metric or log record told the other members about the proposal. A third signer disappeared, and every further vote got 503. The runbook has no procedure for this, and `audit` prints supplies but no balances. With 400 members, each replacement or sanctions suspension needs **267 manual votes with offline keys**.

**Peers.** Besu can override validators by agreed configuration. The XRP Ledger discounts offline validators automatically [3].

**Smallest design.** A warning and alert for proposals that lack the member's vote. An `audit` option that writes certified closing balances, open reservations and issuers' outstanding amounts. A tested procedure for a successor genesis, which covers finding the highest certificate and avoiding repeats of paid IDs. No ledger rule; 600 lines. Standby signers that a signer quorum can promote would need a rule; defer them.

### 3. Customer data is replicated everywhere, permanently

**Seen.** Party data travels in the encrypted memo. An uninvolved node stored 533 bytes per transfer with a 400-byte memo. Nothing can be erased, and one leaked memo key opens everything under it. A reference-only memo avoids this, but loses the ISO features and needs 399 bilateral channels.

**Peers.** Fabric sends private data only to entitled members, and added purging for erasure. European draft guidance advises keeping personal data off the chain [4].

**Smallest design.** Opt-in detached memos: the ledger carries a salted hash, and the body goes directly to the creditor's nodes, into a deletable store. Acceptance requires the body. No ledger rule; 3,000 lines, and risky, since it touches backups, secondaries and search.

### 4. A small credit union cannot take part

**Seen** (five nodes, emulated link, one 50 s run each), for a member sending 5 transfers/s:

| Link | Network load | Its latency |
|---|---|---|
| 200 Mbit/s | 8,000/s | p99 0.4 s |
| 20 Mbit/s | 4,000/s | p99 14 s |
| 20 Mbit/s | 8,000/s | **median 48 s, 29% refused** |

The documentation does require 200 Mbit/s, but offers no alternative: a pacs.008 through a sponsor gets `CNOR` or `CH17`.

From the documented unit costs, at an assumed mean of 2,000/s, every node receives **53 TB a year** and by default stores **41 TB**, or 410 TB in ten years. With retention, the largest bank still adds roughly 15 TB a year.

**Peers.** TIPS has reachable parties, and FedNow correspondents [5].

**Smallest design.** Accept a non-member agent when `InstdAgt` or `InstgAgt` is a member; restrict tokens to accounts. No ledger rule; 800 lines. The cooperative must first agree to institutions without nodes.

### 5. Conversion and payment are not atomic

**Seen.** An exchange has two parties, takes no `payment`, and cannot be returned. I bought PHP, paid, was refused, and kept 11,220 PHP of currency risk. Quotes travel outside the system. Rates and fees are unchecked text: 200 USD at 56.1 was accepted as 1.00 PHP. Inventory is the workaround.

**Peers.** Stellar has path payments and firm quotes. Mojaloop aborts conversion and transfer together [6].

**Smallest design.** An exchange whose counter leg credits a third member, with both legs reserved. Ledger rule; 2,500 lines. Defer.

### 6. Treasury cannot see or cap its exposure

**Seen.** Prefunding moves credit risk to the issuers. Two issuers' USD merge into one balance, and neither the API nor `audit` reports each one's outstanding amount. Settling out takes two steps: an issuer of 1,000,000 received my 1,500,000, then got `AM14`. There are no positions or limits per counterparty.

On payday, 900 of 1,000 rows failed at once with `AM04`, and stayed rejected after funding. Of the retries, 400 got `limit_exceeded`, because rejections consume the token's daily limit: 60,000 paid exhausted 150,000. Competitors see every balance and every `AM04`.

**Peers.** Stellar reports supply and limits holdings per issuer [7].

**Smallest design.** Report `outstanding` per issuer, and charge a retry to the limit only once. No ledger rule; 300 lines.

### 7. Screening allows no dialogue

**Seen.** A hold lasts at most 12 hours, less than a weekend. A refusal takes no memo, and a reserved transfer cannot be recalled. pacs.002 and camt.029 are refused as input, so nobody can confirm the customer's credit, which Swift requires [8].

**Smallest design.** Status messages over the channel of gap 3. No ledger rule; 800 lines.

## Liquidity simulation

[The simulation](user-gaps-liquidity.patch) has 400 members, the lab's distributions, one currency, 4,000/s for one hour, three seeds, perfect forecasts, at most 0.01% unpaid. Savings are relative to immediate rejection. The last three shapes are my variations.

| Traffic | Prefunding / volume | 12 s queue saves | 10 min queue saves | Pooled credit saves |
|---|---|---|---|---|
| Lab `steady` | 4% | 1% | 1% | 1–2% |
| Lab `payroll` | 10% | 0–1% | 14–17% | 14–19% |
| Balanced | 0.5% | 18–20% | 48–54% | 48–54% |
| 80/20 corridors | 31% | 0% | 0% | 0% |
| Payday, reversing after 30 min | 16% | 1% | 42–43% | 1% |

**Offsetting added under one point to a plain queue everywhere.** Small payments rarely gridlock; net flow determines the need. Large interbank amounts were not modelled.

## What I would not build

- **Ledger queues, offsetting or credit lines.** Within 12 s they save only where little is needed. TIPS also rejects unfunded payments [5].
- **Order books or confidential amounts.** Too much risk to consensus.
- **Webhooks or more SDKs.** The event cursor and OpenAPI suffice.
- **A regulator role.** A read token and an audit export suffice once reads are logged. Admitting a regulator gives it a vote.

## New bugs

A script reproduced both.

1. **A suspended member's reserved transfer still pays.** Reserve 700.00, suspend the debtor, accept. Expected, since it "cannot pay": no credit. Got: `final` and 700.00 credited; the return then fails with `CNOR`. Document the exception, or add a rule.
2. **OpenAPI contradicts the server.** Expected: matching schemas. Got: `/v1/events?cursor=latest` sends `start`, which is outside the enum and lacks five required fields. `ExchangeRequest` declares `payment`, which gets 422. The statement's `application/xml` response is undeclared.

## Documentation

A new engineer can follow the integration guide and the ceremony. Much of the rest is a compressed specification.

- Clear (integration): "Only `final` means paid, and only `rejected` and `expired` mean not paid."
- Needs terms from other pages (listings): "A creditor that knows only the position of the tombstone omits the rejection."
- Unreadable (README): "If release 0.2.0 created a gap that nobody holds, earlier history is not backfilled while nobody holds its start either and it shows no balance."

The README lost me first: 61 known issues are 80% of it, many about versions that a new network never runs. Neither it nor the integration guide mentions issuers, so where money comes from stays unexplained. Add a glossary, a treasury guide and a table from events to postings; move old versions to an upgrade page.

## Sources

1. hyperledger/fabric `docs/source/hsm.md`; docs.cosmos.network, "Remote signing"; besu-eth/besu issue 8870.
2. developer.hashicorp.com/vault/docs/audit.
3. besu.hyperledger.org, `add-validators-without-voting`; xrpl.org, "Negative UNL".
4. hyperledger/fabric-rfcs pull 46; EDPB draft Guidelines 02/2025, read through legal summaries.
5. bundesbank.de, TIPS participants; eestipank.ee/en/payments/tips; frbservices.org, FedNow settlement features.
6. developers.stellar.org, path payments and SEP-38; mojaloop/project issues 3852 and 4222.
7. developers.stellar.org, asset object and trustlines.
8. swift.com, Universal Confirmations.
