# Flaky tests of the node package

A model ran the cluster tests of `internal/server/node` about 4,800 times singly, and the package over 100 times in the quick tier with the race detector or in the full tier, on 8 overloaded cores. No failure showed a wrong answer.

| Test | Cause | Replacement |
|---|---|---|
| `TestLaggingPrimaryWithAFastOwnLinkFailsReadinessButPays` | It assumed that only the secondary dials the restarted primary. A signer with a queued frame does too, and its connection got no delay, so the primary rightly did not lag (9 of 24 traced runs). | The signers' dials to that node fail. |
| `TestOtherNodeOfTheMemberReportsNoRejectionOfARowThatAFileHasRetried` | A node with the retry's manifest, but without the retry, rightly refuses the file as unfinished. | It waits for that state to end. |
| `TestSlowOwnLinkDoesNotEndTheHoldAfterALag` | A checkpoint that is 0.75 s late at the secondary ends the hold by design, as all four traced cases showed. | An early end passes only if the test has measured such an age. A hold of 3 s failed it in 6 of 6 runs. A deterministic scenario checks the whole hold. |
| The three tests of `requireHandoff` | They had 0.7 s to submit before the secondary counted as cut off. | The secondary runs with `IgnoresStalls` until it has the transfers. They pass with a sleep of 3 s at that point. |
| `TestSecondaryThatIsPromotedInAStallVotesOnlyForWholeBlocks` | The secondary had no filtered block. Probably no foreign memo was final before the stall; this was not traced. | It waits for the subscription and for a final foreign memo. |

A wrong guess for the first: the one-way delay had moved the primary's clock. A trace showed checkpoints that arrived on time.

With about a sixth of a core or less for a process, many tests exceed their timeout of 20 s, first under the race detector. Those timeouts are unchanged.
With a report delay of 2.5 s, a checkpoint that is late at both nodes can also end the hold, since the primary's peak age covers only 2.5 s. That moves clients back early, and was left.

## A reason that lasts 0.6 s

`TestOnlyAContinuousLedgerIsServedAfterARestartWithoutPeers` polled for the reason "no checkpoint has been finalized". A stalled node without peers replaces it by "this node is cut off" 0.7 s after its start.
With its first poll delayed by 0.8 s, the test failed in 3 of 3 runs. It now accepts either reason, both of which follow the stall timeout, and passed 5 of 5 runs with delays from 0.8 s.
It still fails if `restrictOutdatedStatus` restricts no node, or every node.

The delay was a patched copy of testify and of `waitForStatus`. With delays of 1.5 s and 3 s, every other cluster test passed, as did those of the API, the outbox and the HTTP server with 1 s.

**What remains.** Under the race detector, the quick tier's four parallel clusters are not ready within 20 s if their process gets only about half a core. `TestShutdownDrainsAWaitingRequest` can then also lose its response.
