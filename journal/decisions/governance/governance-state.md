# Governance: tallies by hash, and bounded validation

**Status:** In force.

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

## Votes of a replaced administration key

A proposal stores its voters by member index, and the tally only asked whether each was active. So a vote cast with a
stolen key outlived the key's replacement by up to 14 days, and a suspended member's vote returned with its reinstatement.
`TestRevokedAuthorityRemovesVotesAndReadiness` failed in all five cases before the fix.

| Option | Verdict |
|---|---|
| Store the key with each vote, and compare when counting | Not built: 32 more bytes per vote in every commit, a new state format, and reinstatement would still restore the vote. |
| Also close the member's proposals | Not built: a routine rotation would discard the other members' votes. The new key can withdraw them. |
| Remove the member's votes and declarations when the configuration changes | Chosen. The state format is unchanged. After a routine rotation the member must vote again. |

Removal alone was not enough. The ledger checks all signatures of a chain block against the configuration before it, so
the old key could vote again later in the block that replaced it, and could even replace the new key. Those actions are
now rejected (`TestReplacedAdministrationKeyCannotActInTheSameBlock`).

## A proposal could revert another

A change replaces all parameters, all issuers of a currency, or both roles of a member. Of two proposals that were open
together, the second therefore undid the first, for example by restoring a removed issuer, and only the manual warned of it.

| Option | Verdict |
|---|---|
| Close the overlapping proposals at an enactment | Not built: the state lacks their bodies, and a proposal that is signed offline can arrive afterwards. |
| A check in `vote` | Not built: it needs the old configuration, and misses a deciding vote that is in transit. |
| Changes that name single values | Not built: a new form for three fields, and two changes that are safe alone can be unsafe together. |
| The change carries the hash of what it replaces | Chosen. The field is optional, so earlier entries replay unchanged. |
