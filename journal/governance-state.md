# Governance: tallies by hash, and bounded validation

## Problem

The summary is written with every commit, so it cannot hold proposal bodies of up to 64 KiB. Every node executes every
action, so no member may make that expensive or start epochs at will.

## Decisions

- **Each vote carries the change; the state holds its hash and the voters.** Bodies in the summary would cost on every
  commit, and a separate table would need its own overlay and snapshot section. The price is a copy of the change per
  vote in the log. A proposal records its position, where a voter finds the body.
- **`propose` and `vote` differ.** With one action, the late votes after an enactment would open the proposal again, and
  count toward a later, unrelated repeat such as a second suspension of the same member.
- **Only the canonical JSON is valid.** Otherwise the parser's handling of repeated keys and letter case would be a
  consensus rule.
- **Validation is rationed.** Applying a change to 400 members took 9.8 ms, since it checks 1,600 keys (`go test -run
  '^$' -bench . -cpu 1 ./internal/governance`, shared machine). One batch of 2,000 invalid proposals would stop every
  node for 20 s. A chain block now runs at most 8 validations (about 80 ms). A token bucket per member keeps a third of
  400 members to about 2 per second after their burst of 32, so they cannot occupy those 8 for long. Revoking a payment
  key needs no validation, so neither limit delays it.
- **An issuer redeems a removed member's balance directly.** Letting the removed member transfer to an issuer would keep
  its payment key alive, and a stolen key is one reason for removal. A vote that moves money would make an operation's
  postings depend on whether it was the deciding vote.

## A mistake

"The change has no effect" first compared configurations with `reflect.DeepEqual`. Two genesis files with one hash can
decode to a nil and an empty issuer list, so two nodes could have disagreed on an outcome. Review found it, not a test.
The comparison now uses the configuration hash.
