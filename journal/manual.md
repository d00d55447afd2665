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
