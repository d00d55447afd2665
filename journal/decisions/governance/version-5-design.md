# Protocol version 5

**Status:** In force.

## Problem

Version 4 is released, so its validity and execution are frozen. Some bugs remained after every fix that a node can make alone, because a faulty producer or an old proposal reaches execution without passing an honest node.

## Decision

One version holds all of those rules, and no feature. [Upgrades](../../../docs/upgrades.md#until-version-5-is-active) lists them, and each bug's file has its design. The largest is [attested IDs](../payments/attested-ids.md).

| Question | Chosen | Rejected |
|---|---|---|
| Live versions | 3, 4 and 5 | Ending version 3, as [release 0.4.0 ended two](two-live-versions.md). A ledger on version 3 could then not install the fixes. |
| Activation only from version 4 | A guard of nodes and commands, which `--force` does not skip | A rule of execution. Released nodes enact any higher number on version 3, so a node that refused it would fork. A jump that passes anyway works, because every gate asks for "at least". |
| New encodings | One section of the batch, and longer values of two extensions | New kinds, tags or outcomes. Released clients decode operations in proofs, and a new tag would become decodable inside the operations of frozen versions. |
| Pending operations | A batch that cites version 4 needs no attestation. New records start empty, and their absence means "from before". | A migration of the state at the activation. |
| Released verifiers | They refuse a receipt of version 5, and ask for an upgrade, as the manual of 0.4.0 announces. | Naming version 4 in the committee's hash, so that they pass. A verifier could then not tell which rules it had skipped. |

Every comparison with version 4 in the node, the clients and the tools was read before the default changed. All were "at least", and each activation time is found as the first epoch with version 4 or is stored once, so none fires again at version 5.
Only the lab assumed that the oldest and the latest version are neighbors.

## Tests

The default fixture moved to version 5, which silently took about 300 tests off version 4. `LINDQVIST_TEST_PROTOCOL_VERSION=4` repeats them there. The simulator's fault tests run on all three versions, and its random seeds are split evenly between 3 to 4, 4 to 5, 4 and 5.
The model test runs its old seeds unchanged, and each again on version 5.

`TestNetworkOfRelease040UpgradesAndActivatesVersion5UnderLoad` upgrades real nodes of 0.4.0 on a ledger that is older than its duplicate window. One outbox that 0.4.0 wrote holds an operation of each kind across the activation, one node stays on 0.4.0 and exits,
and that release's command and signing client pay throughout.

The second pass on version 4 showed at once that five tests of revocations no longer pass there. They now name version 5, since on version 4 such a revocation gets 503 while the member's other node does not respond.

These ran once each, on a shared machine at load averages of 40 to 90:

| Check | Result |
|---|---|
| `check-promises`, `mixed-faults-activation-5`, 7 members at 300 per second | Every exercised promise held in 315,773 responses. |
| The recorded check on version 5: by default, and with a short window and every governance change | No violation, after the checker learned that an acceptance can get `DS02`, and that an earlier `settle_by` is a conflict. Every planted violation was found. |
| The same across the activation, with a window of two lifetimes and every governance change | The same. |
| Random blocks of a faulty producer, with attestations, two seeds | No node exited, and the ledgers were equal. |

In one earlier run on version 5, the planted violation of `equal-payments-pay-once` was not detected. That was not traced, and did not recur in four further runs.
