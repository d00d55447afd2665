# Journal

One entry per design decision: the problem, each option with its measurements, what failed, and the reason for the choice. An entry
describes the code of its time. The [manual](../README.md#documentation) describes the present.

## Ordering and finality

- [One deterministic core, and the baseline](consensus-core.md)
- [Slot length, producers per slot, k and the vote lead](parameters.md)
- [Vote rules](vote-rules.md)
- [Voting at every slot](slot-votes.md)
- [Rounds, strides and ties](rounds.md)
- [Keeping the votes on one chain](one-chain.md)
- [Quarantine of late producers](quarantine.md), superseded by [acknowledged citations](acknowledged-citations.md)
- [The choice of a liveness design](liveness-choice.md), and the rejected [sync rounds](single-mode.md) and [header-first consensus](header-first.md)
- [Review of the slot votes before version 2 is frozen](slot-votes-review.md)
- [Vote dissemination](vote-dissemination.md)
- [Signer restart](signer-restart.md)
- [Certificates of ended epochs](ended-epochs.md)
- [Latency while a third lies](byzantine-latency.md)
- [State that an adversary can make differ](asymmetric-state.md)
- [Reachability and coloring cost](reachability.md)
- [Merge depth, pruning and parent selection](merge-depth-and-pruning.md)
- [A margin above the merge root](merge-margin.md)
- [Block limits](block-limits.md)
- [The base block limit of version 4](base-block-limit.md)
- [One governed capacity](governed-capacity.md)
- [One sequence for requests that repeat each other's rows](shared-sequence.md)
- [The data path of every node](data-path.md)
- [The node's clock](node-clock.md)
- [One replica for the node and the simulator](replica.md)

## Network

- [Peer transport](transport.md)
- [Datagrams with parity on long paths](datagrams.md)
- [The rate of datagrams](datagram-rate-control.md)
- [Measuring the uplink with packet trains](uplink-trains.md)
- [Capabilities, idle connections and DNS in the peer handshake](peer-handshake.md)
- [Block broadcast](broadcast.md)
- [Getting every block to every signer](block-availability.md)
- [Catching up](catch-up.md)
- [Slow links and gray nodes](slow-links.md)
- [The collapse on full links](full-links.md)
- [Shard repair](shard-repair.md)
- [The router without reports](router-without-reports.md)
- [Review of the uplink's pacer and of the datagrams](network-review.md)
- [The backlog of a split](split-backlog.md)

## Submission

- [Routing batches to producers](routing.md)
- [Routing in version 2](routing-version-2.md)
- [The outbox as a machine](outbox-machine.md)
- [The life cycle of an ID](id-life-cycle.md)
- [The chain of an ID's attempts](attempt-chain.md)
- [One outcome per ID](one-outcome-per-id.md)
- [Monotonic reads](monotonic-reads.md)
- [One resolution of an ID](id-resolution.md)
- [Expiry markers](expiry-markers.md)
- [Expiry as an outcome](expiry-as-outcome.md)
- [Dated IDs](dated-ids.md)
- [Operations that are admitted on version 3 and execute on version 4](operations-across-the-activation.md)
- [The answer for an attempt in a history gap](unknown-outcomes.md)
- [Order of a request's rows](row-order.md), superseded by [sequences](sequences.md)
- [Entry counts](entry-counts.md)
- [Admission control and the outbox](admission-control.md)
- [Admission by queue delay](queue-delay-admission.md)
- [Readiness of a lagging node](readiness.md)
- [Admission by a window on unfinalized work](admission-window.md)
- [A node that is short of CPU](cpu-shortage.md)
- [The byte quota](byte-quota.md)
- [The peak rate](peak-rate.md)

## Ledger

- [Tentative execution: one overlay with journals](tentative-execution.md)
- [Keyed state and optional fields in protocol version 2](keyed-state.md)
- [What a checkpoint commits to](state-commitment.md)
- [Acceptance, returns and recalls](acceptance-and-returns.md)
- [Fingerprints: equal payments under other IDs](fingerprints.md)
- [Returns after the eviction of their total](evicted-returned-totals.md)
- [What an acceptance costs its node](acceptance-cost.md)
- [Deadlines in execution](deadlines.md)
- [Quotas of entries and memory](ledger-quotas.md)
- [Memo envelope](memo-envelope.md)
- [Detached memos](detached-memos.md)
- [Subscribers](subscribers.md)
- [Memos are not padded](memo-padding.md)
- [Receipt format](receipt-format.md)
- [Replaying the log without blocks](audit-replay.md)
- [Trusted checkpoints, and joins beside retired keys](trusted-checkpoints.md)

## Governance

- [A successor for a ledger without a quorum](successor-ledger.md)
- [Running only two protocol versions](two-live-versions.md)
- [Review of the tests that changed with version 4](version-4-test-review.md)
- [Governance: tallies by hash, and bounded validation](governance-state.md)
- [Governance rules of protocol version 2](governance-rules.md)
- [Guards on governance](governance-guards.md)
- [Epoch changes in a running node](governance-epoch-changes.md)
- [Versioned JSON](canonical-json.md)

## Storage

- [The account store](account-store.md)
- [100 million accounts](many-accounts.md)
- [The duplicate index](duplicate-index.md)
- [Look-ups of new IDs in an old ledger](old-ids.md)
- [The parts of the state store](state-store-parts.md)
- [The member history as a log with one index](member-history.md)
- [Snapshots and retention](snapshots.md)
- [Recovering the member's history after a snapshot](backfill.md)
- [Recovering only the member's own entries](own-history-recovery.md)
- [An independent test of old IDs and of that recovery](independent-test-of-old-ids.md)
- [Keeping the reference index across a change of the memo keys](reference-reindexing.md)
- [The archive: segments, keepers and confirmed deletion](archive.md)
- [Lost history after committee changes and outages](archive-handover.md)
- [Backing up a running node](backup.md)
- [Authenticating backups](backup-authentication.md)
- [Verifying a backup that has no signature](backup-verification.md)
- [Disk errors](disk-errors.md)

## API and clients

- [One budget for the API](api-budget.md)
- [The API's CPU cost per transfer](api-cost.md)
- [The cost of a submitted transfer and of an event](request-coalescing.md)
- [The cost of one request per transfer](request-pacing.md)
- [JSON for events and responses](json-codecs.md)
- [Protobuf as a second media type](protobuf.md)
- [The speed of payment files and statements](file-speed.md)
- [Waking the requests that a commit resolves](request-wakeups.md)
- [Listings whose cost does not grow with the ledger](listings.md)
- [Remittances on a small and a large ledger](remittance-timings.md)
- [Token limits that hold for a member with several nodes](token-limits.md)
- [Revoking a token at every node of a member](token-revocation.md)
- [Tokens that expire, beside a release that ignores the expiry](token-expiry.md)
- [An access log for which no payment waits](access-log.md)
- [Payment and administration keys in a hardware module](external-signer.md)
- [Validating every test response against the OpenAPI description](openapi-validation.md)
- [Counting the members that can still vote](lost-members.md)
- [Ending what a stolen token or key has already requested](fences.md)
- [Client failover](client-failover.md)
- [Verifying another member's node](failover-verification.md)
- [Secondary nodes and failover within a member](secondary-nodes.md)
- [IDs for payments that state none](payment-file-ids.md)
- [Manifests and the barrier](manifests.md)
- [The model-based test of payments](payment-model.md)
- [Files and commands of earlier releases](released-files.md)
- [A whole pacs.008 in a memo](pacs008-memo.md)
- [ISO 20022 over HTTP, party data and searches](iso20022.md)

## Monitoring

- [The console's data](console.md)
- [A console that cannot show an old state as current](console-truth.md)
- [Alerts for failing payments and signers](payment-monitoring.md)

## Performance

- [From one machine to 400 nodes](cluster-runs.md)
- [Version 2 on separate machines](version-2-runs.md)
- [CPU per transfer on 16 nodes](cpu-per-transfer.md)
- [The cost of a member's own transfers](own-transfer-cost.md)
- [Capacity](capacity.md)
- [The cost of a node that is no party](node-cost.md)
- [Costs that do not depend on the transfer rate](fixed-costs.md)
- [Comparison with CometBFT and with the baseline commit](cometbft.md)
- [Degradations and campaigns on separate machines](campaigns.md)

## Testing and reviews

- [Devnets and network emulation](devnet.md)
- [Real packets in the lab](real-packets.md)
- [Ordinary packets on separate machines](separate-machines.md)
- [The simulator](simulator.md)
- [CPU and bandwidth in the simulator](simulator-costs.md)
- [Adversaries that also run on real nodes](adversaries.md)
- [A generic adversary](generic-adversary.md)
- [The history checker](history-checker.md)
- [An independent check of the promises](promise-check.md)
- [Checking the last features and speed changes of release 0.2.0](promise-check-new-features.md)
- [Mutation testing of money, finality and durability](mutation-testing.md)
- [Review of the payment and command code](payment-code-review.md)
- [Review of the schedule, the quotas and the changed checks](schedule-and-quota-review.md)
- [Release review](release-review.md)
- [Review of the quarantine of late producers](quarantine-review.md)
- [Review of the changes to the simulator's fault tests](fault-test-review.md)
- [The 27 exceptions in the documents of 0.2.0](documented-exceptions.md)
- [Where the independent recorded check disagrees with the fixes](recorded-check-adaptations.md)
- [A transport test that failed once in CI](flaky-transport-test.md)
- [Tests that failed now and then on a loaded machine](flaky-tests-under-load.md)

## Bugs

Each file `bug-NAME.md` says who found a bug, how it showed, its cause, its fix or the attempts that failed, and its test.
[The cost of the fixes](cost-of-the-fixes.md) is measured together, and [packet loss](packet-loss.md) has the latencies under attack.
[An independent test of variant C](independent-test-of-variant-c.md) has its runs on real packets.
