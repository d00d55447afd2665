# Alerts for failing payments and signers

**Status:** In force.

## Problem

With an empty account, a revoked key or an outdated token, 7,800 of 7,800 payments failed and no alert fired. Nor did one for a crash
every 37 s, since the node was never down for a minute. Every rule described consensus, which was healthy.

## Result

Prometheus 2.42 scraped a devnet every 15 s. Each incident began at once on another node, at one payment per second. A fifth, healthy node
raised no alert.

| Incident | First alerts | Seconds |
|---|---|---|
| Revoked payment key | `LindqvistKeyNotAuthorized` | 23 |
| Empty account | `LindqvistTransfersRejected`, `LindqvistLowBalance` | 53 |
| Outdated token | `LindqvistTokenRefused` | 53 |
| A crash every 37 s | `LindqvistNodeRestarts` | 53 |

Counters start at zero for the labels that these rules use, because `increase` cannot see a series' first sample.

## Which signers have failed

| Source | Verdict |
|---|---|
| Connections | A plain member connects to only some signers, and a connected signer can lag or not vote. |
| Signatures in certificates | A certificate has the fastest quorum. A healthy, distant third would always look failed. |
| Each signer reports its state and its assessment of the others every 5 s | Chosen. A plain member takes the majority for signers to which it has no connection. |

Reports are unsigned claims, so they are only displayed; a Byzantine signer can pass as healthy. Signers of release 0.1.0 send none, and are
judged by their connection. Reports use only permanent connections, since they would keep occasional ones open forever.

## Low balances

A gauge per account would be millions of series, and would publish balances on a path that needs no token. A configured threshold
protects only those who configure it. So the node finds its most debited accounts, compares each balance with that account's own
recent past, and exports only a count. An account that is emptied on purpose, such as by a payroll, also warns.

## Timelines

They are in memory. Logging them would add a write after each transfer's end, for data that no result depends on. At 2,000/s the cache holds
one to two minutes, so slow transfers, about which people ask, have a cache of their own.
