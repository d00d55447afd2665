# The users' manual: guides, generated references and executed examples

**Status:** In force.

## Problem

The pages for users had about 24,000 words, in 15 files that followed the order in which features were built. Each fix had added its exception to a table cell, so a rule was rarely stated before its exceptions.
No page said where money comes from, or what a bank should post for an event. The API, the flags and the configuration keys were each described twice, in the code and by hand, and the two had diverged:
the page of errors lacked `name_conflict`, and the configuration's comment said that a node which starts from a snapshot lacks its member's earlier entries, which it now recovers.

## Options

| Option | Result |
|---|---|
| Shorten the existing pages | Rejected without a trial. Earlier rounds had met word budgets in this way, and that produced the compressed sentences. |
| Guides alone, with the exceptions deleted | Rejected. Most exceptions are limits or error cases that an integrator meets sooner or later. |
| Guides for the rules, and references for the exceptions | Chosen. The eight guides have about 11,000 words. |
| Generate the references with `cobra/doc` and an OpenAPI renderer | Not tried. The first writes one file per command, and the second would be a tool outside Go. |

## Decision

`internal/lab/reference` renders three pages from the OpenAPI document, the command tree and the template of `node.toml`. `TestReferencePagesAreCurrent` fails when one is outdated, and `go generate ./cmd/lindqvist` rewrites them.
A detail of a route therefore also reaches those who read only `/openapi.json`, and a detail of a key those who read only their configuration file.

The prose of the routes is one embedded Markdown file, `internal/server/api/openapi.md`, because it has tables and backquotes, which Go string literals hold badly. A heading that is no route's ID is an error, so a renamed route cannot lose its text unnoticed.

The guides' examples form one shell session on one devnet, which `TestGuides` runs. One devnet for each page would have made the pages independent, at the cost of six starts in the quick tier.
The price of the choice is that a balance in a later guide is right only after the earlier guides, which the first one says.

## What it did not achieve

The total did not shrink. The generated references have about 22,000 words, since they list every field and flag, and the specifications of files, signatures and tested promises stay dense.
The gain is that a newcomer no longer has to read them. The Go examples of the payments guide were run once, and no test compiles them.

## A first reading

A model read the README and every guide but the performance page in the order of the README's map, before any code. It ran the shell blocks of the first four guides on a devnet, and the founding ceremony and a
secondary node's registration, promotion and removal on loopback. No command failed, but the last two procedures needed guesses.

| Kind | What it could not follow | Change |
|---|---|---|
| Wrong | The guarantees said that nothing pays after the revocation of a token or of the payment key. The security guide and the runbook except reserved transfers. On four nodes, a reserved transfer was accepted and paid after each. | The promise states the exception. |
| Wrong | A failover to another member was said to need the exact registered BIC. The client resolves a branch as a node does. | Deleted. |
| Contradiction | The ledger stalls without "a third or more" of the signers, but a successor was for "more than a third". | Both say the former. |
| Contradiction | One page said that a slow log reader must not stop payments, and another that it delays them. | One paragraph has both limits. |
| Contradiction | The hardware table gives a signer 200 Mbit/s, and a known issue advises 1 Gbit/s. | The table links to the issue. |
| Missing step | The ceremony never said what `agreed.csv` is, how to name an issuer, or that the defaults make all 400 members signers and producers. | Added. |
| Missing step | A secondary node's last block mixed commands for two machines, and had no start. The command printed "its API token to ..". | Two steps; the message names the file. |
| Missing step | The installation left the administration key on the node, and never named the flags for TLS. | Added. |
| Missing step | The postings matched a `rejection` by its ID alone, although a creditor gets that event too, and IDs are unique only per member. | It names the debtor. |
| Unclear | "Every payment has a valid receipt, so the verifier states which payment it is owed"; why a dated ID helps a node without history; "four times at once"; the limit on removals; what a replaced node hands over; who keeps a new memo; "unless the ledger already breaks it as far". | Rewritten. |
| Undefined | UETR, clearing ID, payment key, vote log, keeper, decision, `voting`, `wait=reserved`, and `max_lifetime_ms` and "attempt" in the changelog | Defined at their first use or in the glossary, or replaced. |
| Ambiguous | Signer, position, descriptor and manifest each have two or three meanings. | The glossary lists them. The API and commands use these names, so they stay. |
| Changelog | An operator of 0.3.0 learned only after the gains and fixes that retries break. The archive's download and its limit on removals had no step. | Added. |
| Drawings | The DAG had an edge behind a block, the transfer's path was too wide to read, and a label of the status diagram covered its edge. | Redrawn, and rendered again. |

A bank's questions that the manual still leaves open, because the software does not decide them: when a payment is final in law, who is liable for a member's loss, and how an unerasable encrypted memo meets a duty to erase personal data.

`wc -w` counted 28,157 words in those guides before, and about 27,700 after, of which about 24,700 are outside code blocks and table borders. The aim was 25,000 in all. Most of the decrease is three tables and one rule that moved to the references.
