# Journal

The journal records why the code is as it is: each problem, the options with their measurements, what failed, and the reason for the choice.
An entry describes the code of its time, and the [manual](../README.md#documentation) describes the present.

- [Decisions](#decisions) each have a status under their title: in force, replaced, rejected, or partly so. It links to the entries that replaced them.
- [Measurements](#measurements) and reviews hold for the build that they name.
- [Bugs](#bugs) have their symptom, cause, fix and test.

A patch holds code that is not in the product, and is listed under its entry. It applies to the commit of its time.

## Decisions

### Ordering and finality

- [One deterministic core, and the baseline](decisions/consensus/consensus-core.md): ordering is one state machine without goroutines, sockets or a clock. **In force.**
- [Slot length, producers per slot, k and the vote lead](decisions/consensus/parameters.md): 200 ms, two producers and k = 32 stay; one producer per slot was recommended. **Partly rejected.**
- [Vote rules](decisions/consensus/vote-rules.md): Simplex votes with tie-break windows, in protocol version 1. **Replaced by slot votes.**
- [Voting at every slot](decisions/consensus/slot-votes.md): a split costs one later vote instead of a view change. **Partly replaced by acknowledged citations.**
- [Rounds, strides and ties](decisions/consensus/rounds.md): the stride is only timing, and near scores are a tie. **Partly replaced by one chain and acknowledged citations.**
- [Keeping the votes on one chain](decisions/consensus/one-chain.md): a later round does not win by bypassing blocks in transit. **Partly replaced by acknowledged citations.**
- [Getting every block to every signer](decisions/consensus/block-availability.md): inventories, polls and rebroadcasts to reach every signer. **Partly replaced by acknowledged citations and shard repair.**
- [Quarantine of late producers](decisions/consensus/quarantine.md): reported late producers were not cited; attacks on one region still exceeded 12 s. **Replaced by acknowledged citations.**
- [Finality under packet loss](decisions/consensus/packet-loss.md): a packet-loss mode with a higher Δ took the p99 at 1% loss from 9.8 to 5.3 s. **Replaced by datagrams and acknowledged citations.**
- [Liveness: build variant C](decisions/consensus/liveness-choice.md): variant C with a lower base block limit exceeded 12 s in none of 30 seeds. **In force.**
- [Acknowledged citations and one fallback](decisions/consensus/acknowledged-citations.md): producers cite what signers hold, and coordination is the one fallback. **In force.**
- [Coordination on real links](decisions/consensus/coordination-on-real-links.md): support needs all but a third, repair pauses while finality is overdue, and signers that do not vote relay last. **In force.**
  - [coordination-on-real-links.patch](decisions/consensus/coordination-on-real-links.patch): the later variants, behind switches.
- [Design S: acknowledged citations and sync rounds](decisions/consensus/single-mode.md): sync rounds depend on one rotating producer, and missed 12 s. **Partly rejected.**
  - [single-mode.patch](decisions/consensus/single-mode.patch): the prototype; rejected as a whole.
- [Header-first consensus (design H)](decisions/consensus/header-first.md): votes on headers shortened attack tails, but depend on one rotating producer. **Rejected.**
  - [header-first.patch](decisions/consensus/header-first.patch): the standalone model; rejected.
- [Vote dissemination](decisions/consensus/vote-dissemination.md): regional relays from 60 signers on, and votes verified in batches. **In force.**
- [Signer restart](decisions/consensus/signer-restart.md): a signer that lost its vote log asks a quorum before it votes. **Partly replaced by slot votes.**
- [Certificates of ended epochs](decisions/consensus/ended-epochs.md): a certificate of retired keys finalizes nothing. **In force.**
- [State that an adversary can make differ](decisions/consensus/asymmetric-state.md): a producer cites only what every node will import. **In force.**
- [Reachability and coloring cost](decisions/consensus/reachability.md): shared bit sets; a thousand times the history costs 6 to 11% more. **In force.**
- [Merge depth, pruning and parent selection](decisions/consensus/merge-depth-and-pruning.md): three merge depths of blocks give every node the same order. **In force.**
- [A margin above the merge root](decisions/consensus/merge-margin.md): a fork at the merge root abandons no honest block. **In force.**
- [Block limits](decisions/consensus/block-limits.md): limits are per second, and follow the demand. **Partly replaced by the base block limit and the governed capacity.**
- [The base block limit of version 4](decisions/consensus/base-block-limit.md): 1.33 instead of 2 MiB, which bounds a Byzantine producer's blocks. **In force.**
  - [base-block-limit-router-room.patch](decisions/consensus/base-block-limit-router-room.patch): a router that uses the rest of a block; untested.
- [One governed capacity](decisions/consensus/governed-capacity.md): one parameter scales a dozen limits. **In force.**
- [The node's clock](decisions/consensus/node-clock.md): the node's time follows the signers, and never steps within a run. **In force.**
- [One replica for the node and the simulator](decisions/consensus/replica.md): the node and the simulator run the same code between sockets and disks. **In force.**

### Network

- [Peer transport](decisions/network/transport.md): mutual TLS with three lanes per peer. **Partly replaced by datagrams.**
- [Capabilities, idle connections and DNS in the peer handshake](decisions/network/peer-handshake.md): capabilities in the hello, eviction of idle connections, DNS in the background. **In force.**
- [Datagrams with parity on long paths](decisions/network/datagrams.md): UDP with parity keeps the p99 near 3 s at 5% loss. **In force.**
- [The rate of datagrams](decisions/network/datagram-rate-control.md): controllers follow the queueing delay, and leave half of a shared uplink. **In force.**
  - [datagram-rate-control-variants.patch](decisions/network/datagram-rate-control-variants.patch): other controllers; rejected.
- [Measuring the uplink with packet trains](decisions/network/uplink-trains.md): a burst of padding measures the uplink before a block needs it. **In force.**
- [The collapse on full links](decisions/network/full-links.md): one pacer per uplink, and budgets for repeats. **Partly replaced by packet trains.**
  - [full-links-routing-margin.patch](decisions/network/full-links-routing-margin.patch): a routing margin of one block's upload; rejected.
- [Block broadcast](decisions/network/broadcast.md): Reed-Solomon shards through regional relays; trees lost. **Partly replaced by subscribers.**
- [Shard repair](decisions/network/shard-repair.md): a third of the signers' shards reconstruct a withheld block. **In force, except while finality is overdue.**
- [Who receives the memos: filtered blocks against dispersal](decisions/network/memo-delivery-options.md): whole blocks for signers and producers; seven alternatives, including dispersal, lost. **Partly rejected.**
  - [memo-delivery-options.patch](decisions/network/memo-delivery-options.patch): the prototype in the simulator; rebuilt.
- [Subscribers](decisions/network/subscribers.md): a node without a role receives only its own memos, and fits in 20 Mbit/s. **In force.**
  - [subscribers-switch.patch](decisions/network/subscribers-switch.patch): a switch per node; rejected.
- [Catching up](decisions/network/catch-up.md): headers first, bodies to disk, and a separate mode for final history. **In force.**
- [Slow links and gray nodes](decisions/network/slow-links.md): a node on a slow link pulls certified blocks, within a measured window. **In force.**
- [The backlog of a split](decisions/network/split-backlog.md): a member resends at a multiple of the speed at which its backlog grew. **In force.**

### Submission and admission

- [Routing batches to producers](decisions/submission/routing.md): a batch goes to one producer, with a learned margin and avoidance. **Partly replaced by routing in version 2 and the router without reports.**
- [Routing in version 2](decisions/submission/routing-version-2.md): the earliest reachable round; standby copies lost. **Partly replaced by the router without reports.**
- [The router without reports](decisions/submission/router-without-reports.md): a failed small batch goes to four producers. **In force.**
- [The outbox as a machine](decisions/submission/outbox-machine.md): the simulator runs the real outbox. **In force.**
- [Admission control and the outbox](decisions/submission/admission-control.md): refusal by the age and drain time of own operations. **Partly replaced by the queue delay, and then a window.**
- [Admission by queue delay](decisions/submission/queue-delay-admission.md): refusal by the core's queue delay, which does not measure the backlog. **Replaced by a window on unfinalized work.**
- [Admission by a window on unfinalized work](decisions/submission/admission-window.md): refusal once the unfinalized work exceeds about three seconds. **In force.**
- [A node that is short of CPU](decisions/submission/cpu-shortage.md): one permit per core for bulk work, so that consensus runs first. **Partly replaced by the admission window.**
- [The byte quota](decisions/submission/byte-quota.md): a token bucket per producer and sending member. **In force.**
- [The peak rate](decisions/submission/peak-rate.md): nodes and producers limit how fast a member spends its quotas. **In force.**
- [Order of a request's rows](decisions/submission/row-order.md): the node predicted which rows commute. **Replaced by sequences.**
- [Sequences](decisions/submission/sequences.md): execution orders the batches of a request. **In force.**
- [One sequence for requests that repeat each other's rows](decisions/submission/shared-sequence.md): repeated rows no longer wait; the p99 fell from 0.80 to 0.65 s. **In force.**
- [Readiness of a lagging node](decisions/submission/readiness.md): a member's nodes compare their checkpoint ages. **In force.**

### IDs, retries and payment files

- [The design of protocol version 4](decisions/payments/version-4-design.md): eight rules, so that execution settles every race. **In force.**
- [Expiry markers](decisions/payments/expiry-markers.md): a separate entry recorded an expiry, so that a lost disk could not forget it. **Replaced by expiry as an outcome.**
- [The life cycle of an ID](decisions/payments/id-life-cycle.md): pure functions decide an ID's state, under a model test. **Partly replaced by one outcome per ID, expiry as an outcome and dated IDs.**
- [The chain of an ID's attempts](decisions/payments/attempt-chain.md): a retry kept its ID, and named its predecessor. **Replaced by one outcome per ID.**
- [One resolution of an ID](decisions/payments/id-resolution.md): one look-up returns found, absent or unknown. **In force.**
- [One outcome per ID](decisions/payments/one-outcome-per-id.md): every outcome is permanent, and a retry has a derived ID. **In force.**
- [Expiry as an outcome](decisions/payments/expiry-as-outcome.md): a late operation gets an `expired` entry. **In force.**
- [Dated IDs](decisions/payments/dated-ids.md): a UUID of version 7 can be paid without old history. **In force.**
- [The answer for an attempt in a history gap](decisions/payments/unknown-outcomes.md): an attempt that a gap may hold gets 503 `outcome_unknown`. **In force.**
- [Monotonic reads](decisions/payments/monotonic-reads.md): the client states the ledger size that it has seen. **In force.**
- [IDs for payments that state none](decisions/payments/payment-file-ids.md): IDs derive from the reference and the row's ordinal. **Partly replaced by manifests and fingerprints.**
- [Fingerprints: equal payments under other IDs](decisions/payments/fingerprints.md): the node and execution together refuse an equal row under another ID. **In force.**
- [Manifests and the barrier](decisions/payments/manifests.md): a final note binds a file's IDs to its rows. **In force.**
- [Files and commands of earlier releases](decisions/payments/released-files.md): files of releases 0.1.0 to 0.3.0 pay each row once. **In force.**
- [Operations that are admitted on version 3 and execute on version 4](decisions/payments/operations-across-the-activation.md): operations of version 3 carry a credential, and plain transfers a mark. **In force.**
- [Attested IDs](decisions/payments/attested-ids.md): an old ID needs the attestation of its member's node. **In force.**

### Ledger

- [Tentative execution: one overlay with journals](decisions/ledger/tentative-execution.md): one overlay with an undo journal per block. **In force.**
- [Keyed state and optional fields in protocol version 2](decisions/ledger/keyed-state.md): immutable trees hold all state besides accounts and IDs. **In force.**
- [What a checkpoint commits to](decisions/ledger/state-commitment.md): a checkpoint signs a hash of every written value. **In force.**
- [Acceptance, returns and recalls](decisions/ledger/acceptance-and-returns.md): reservations, ledger-generated timeouts and proven returns. **Partly replaced by deadlines and returns after an eviction.**
- [Deadlines in execution](decisions/ledger/deadlines.md): a public `settle_by` bounds an acceptance. **In force.**
- [Returns after the eviction of their total](decisions/ledger/evicted-returned-totals.md): a return states the earlier total. **In force.**
- [Counting each member's entries in the state](decisions/ledger/entry-counts.md): the state counts each member's entries. **In force.**
- [Quotas of entries and memory](decisions/ledger/ledger-quotas.md): buckets for entries, and pools for accounts and reservations. **In force.**
- [Memo envelope](decisions/ledger/memo-envelope.md): a key per memo, so that a receipt can disclose one. **In force.**
- [Memos are not padded](decisions/ledger/memo-padding.md): padding would cost 25 to 41% more bytes, so there is none. **In force.**
- [Detached memos](decisions/ledger/detached-memos.md): an operation's hash covers a descriptor of its memo. **In force.**
  - [detached-memos-core-limit.patch](decisions/ledger/detached-memos-core-limit.patch): a limit on a block's core; rejected.
- [Receipt format](decisions/ledger/receipt-format.md): the verifier rebuilds the receipt and compares it. **Partly replaced by the roster hash.**
- [Replaying the log without blocks](decisions/ledger/audit-replay.md): the audit replays entries without blocks, at 850,000 per second. **In force.**
- [Trusted checkpoints, and joins beside retired keys](decisions/ledger/trusted-checkpoints.md): an epochs file protects joins, receipts and audits from retired keys. **In force.**

### Governance and versions

- [Governance: tallies by hash, and bounded validation](decisions/governance/governance-state.md): the state holds a change's hash, and validation is rationed. **In force.**
- [Guards on governance](decisions/governance/governance-guards.md): nodes refuse a change that would stop the ledger. **In force.**
- [Governance rules of protocol version 2](decisions/governance/governance-rules.md): proofs of possession, retired keys and relative limits. **In force.**
- [Epoch changes in a running node](decisions/governance/governance-epoch-changes.md): a node holds old and new keys, and each epoch selects one. **In force.**
- [Versioned JSON](decisions/governance/canonical-json.md): hashes and validity do not depend on a build's structs. **In force.**
- [Running only two protocol versions](decisions/governance/two-live-versions.md): a build runs two versions, and opens older ledgers read-only. **In force.**
- [Counting the members that can still vote](decisions/governance/lost-members.md): the status counts the members that can still vote. **In force.**
- [A successor for a ledger without a quorum](decisions/governance/successor-ledger.md): a new genesis with the certified balances refuses the old IDs. **In force.**
- [Protocol version 5](decisions/governance/version-5-design.md): only the rules that bugs need. **In force.**

### Storage and recovery

- [The account store](decisions/storage/account-store.md): an off-heap table with savepoints, instead of Pebble. **In force.**
- [100 million accounts](decisions/storage/many-accounts.md): a governed pool, an external sort and a parallel start. **In force.**
- [The duplicate index](decisions/storage/duplicate-index.md): sorted runs with Bloom filters, instead of Pebble. **In force.**
- [Look-ups of new IDs in an old ledger](decisions/storage/old-ids.md): a new own ID costs at most one read at any age of the ledger. **In force.**
- [The member history as a log with one index](decisions/storage/member-history.md): an append-only log with one index, instead of Pebble. **In force.**
- [Keeping the reference index across a change of the memo keys](decisions/storage/reference-reindexing.md): a new memo key no longer rebuilds the index. **In force.**
- [The parts of the state store](decisions/storage/state-store-parts.md): eight embedded parts, each with one job. **In force.**
- [Snapshots and retention](decisions/storage/snapshots.md): equal chunks on all nodes, attested by more than a third of the signers. **In force.**
- [Recovering the member's history after a snapshot](decisions/storage/backfill.md): a node downloads all entries of a gap, and keeps its own. **Partly replaced by the recovery of own entries.**
- [Recovering only the member's own entries](decisions/storage/own-history-recovery.md): ten times the history costs 1.06 times the recovery. **In force.**
- [The archive](decisions/storage/archive.md): 20 keepers per segment, and deletion only after their confirmation. **In force.**
- [No deletion or removal without a current copy](decisions/storage/archive-last-copies.md): a full disk polls first, a handover follows from the epochs, and dated IDs do not vouch for version 3. **In force.**
- [Backing up a running node](decisions/storage/backup.md): a copy-on-write image of a running node. **In force.**
- [Authenticating backups](decisions/storage/backup-authentication.md): backups are signed, and an unsigned outbox is set aside. **In force.**
- [Verifying a backup that has no signature](decisions/storage/backup-verification.md): a restore executes an unsigned backup again. **In force.**
- [Disk errors](decisions/storage/disk-errors.md): a failed write stops the node, and each error names one step. **In force.**

### API and clients

- [One budget for the API](decisions/api/api-budget.md): one budget for connections, memory and CPU time. **In force.**
- [The API's CPU cost per transfer](decisions/api/api-cost.md): strict decoding, streamed bulk bodies and 250 streams per connection. **In force.**
- [The cost of a submitted transfer and of an event](decisions/api/request-coalescing.md): the Go client groups concurrent calls. **In force.**
- [The cost of one request per transfer](decisions/api/request-pacing.md): the server reads single requests in groups. **In force.**
- [Waking the requests that a commit resolves](decisions/api/request-wakeups.md): a commit wakes its requests in a bounded number of groups. **In force.**
- [JSON for events and responses](decisions/api/json-codecs.md): a fast path for ordinary transfers; requests keep the memory-safe decoder. **In force.**
- [Protobuf as a second media type](decisions/api/protobuf.md): a second media type instead of gRPC; the gain is within the noise. **In force.**
- [Listings whose cost does not grow with the ledger](decisions/api/listings.md): a page reads only its own records. **In force.**
- [Client failover](decisions/api/client-failover.md): the client leaves a paused node, and returns to its own. **In force.**
- [Verifying another member's node](decisions/api/failover-verification.md): the client takes from another member's node only what that proves. **In force.**
- [Secondary nodes and failover within a member](decisions/api/secondary-nodes.md): a member runs further nodes, and can promote one. **In force.**
- [A whole pacs.008 in a memo](decisions/api/pacs008-memo.md): the memo holds the whole transaction, or the message is refused. **In force.**
- [ISO 20022 over HTTP, party data and searches](decisions/api/iso20022.md): the command and the API share one plan. **In force.**
- [What stops a bank from going live](decisions/api/user-gaps.md): seven gaps of a trial as a bank; queues and offsetting save little liquidity. **Partly in force.**
  - [user-gaps-liquidity.patch](decisions/api/user-gaps-liquidity.patch): the simulation of queues and offsetting, with its output; both rejected.

### Keys and tokens

- [Token limits that hold for a member with several nodes](decisions/security/token-limits.md): each node of a member has an equal share of a daily limit. **In force.**
- [Revoking a token at every node of a member](decisions/security/token-revocation.md): a revocation is a ledger entry. **In force.**
- [Ending what a stolen token or key has already requested](decisions/security/fences.md): execution rejects what a revoked token or key has signed. **In force.**
- [Tokens that expire, beside a release that ignores the expiry](decisions/security/token-expiry.md): release 0.3.0 refuses an expiring token instead of keeping it forever. **In force.**
- [An access log for which no payment waits](decisions/security/access-log.md): every request is logged, and no payment waits for that. **In force.**
- [Payment and administration keys in a hardware module](decisions/security/external-signer.md): payment and administration keys sign through an SSH agent. **In force.**

### Monitoring

- [The console's data](decisions/monitoring/console.md): the graph is computed only on request. **In force.**
- [A console that cannot show an old state as current](decisions/monitoring/console-truth.md): a status is withdrawn after 3 s, whatever the controls do. **In force.**
- [Alerts for failing payments and signers](decisions/monitoring/payment-monitoring.md): alerts on payments' outcomes, signers and low balances. **In force.**

### Lab and tests

- [Devnets and network emulation](decisions/lab/devnet.md): port locks, parent-death signals and delay inside the process. **Partly replaced by real packets.**
- [Real packets in the lab](decisions/lab/real-packets.md): a network namespace per node, with a forwarder in user space. **In force.**
- [Degradations and campaigns on separate machines](decisions/lab/campaigns.md): scheduled degradations, and a timetable for runs on separate machines. **In force.**
- [The simulator](decisions/lab/simulator.md): seeded runs of the production core, with a checker of every vote. **Partly replaced by the replica and the cost model.**
- [CPU and bandwidth in the simulator](decisions/lab/simulator-costs.md): CPU time and links cost time; real packets take 1.5 to 1.9 times as long. **In force.**
- [Adversaries that also run on real nodes](decisions/lab/adversaries.md): attacks use only what a real node can see and send. **In force.**
- [A generic adversary](decisions/lab/generic-adversary.md): a seeded mutator of every message type. **In force.**
- [The history checker](decisions/lab/history-checker.md): an independent replay checks each recorded response. **In force.**
- [An independent check of the promises](decisions/lab/promise-check.md): a second checker, written from the manual alone. **In force.**
- [The model-based test of payments](decisions/lab/payment-model.md): random schedules of the real payment code found defects where features meet. **In force.**
- [Validating every test response against the OpenAPI description](decisions/lab/openapi-validation.md): every test response is validated; six contradictions were found. **In force.**
- [The duration of the tests and of CI](decisions/lab/test-duration.md): waiting tests overlap, and the simulator runs on idle CPU time. **In force.**
- [The users' manual](decisions/lab/manual.md): guides state the rules, generated references hold the exceptions, and a test runs the examples. **In force.**

## Measurements

### Latency and scale

- [From one machine to 400 nodes](measurements/cluster-runs.md): why the first version missed nearly every limit on separate machines. *Written for release 0.1.0.*
- [Latency while a third lies](measurements/byzantine-latency.md): one withheld block gave a p99 of 28 s; causes and fixes. *Protocol version 1, which no longer runs.*
- [Version 2 on separate machines](measurements/version-2-runs.md): two campaigns of up to 1,000 nodes, at an MTU of 60,000. *Written for release 0.2.0.*
- [Release 0.3.0 under attack in the simulator](measurements/baseline-simulation.md): two attacks exceed 12 s on 50 nodes without any loss. *Release 0.3.0.*
- [Release 0.3.0 on ordinary packets](measurements/ordinary-packets-baseline.md): 400 nodes refused 7% at an MTU of 1,500, and links of 200 Mbit/s collapsed. *Release 0.3.0.*
- [The prototype of the datagram transport](measurements/datagram-prototype.md): own datagrams against TCP, QUIC and KCP; two rate controllers failed. *A prototype, since rebuilt.*
  - [datagram-prototype.patch](measurements/datagram-prototype.patch): the prototype, the compared transports, the forwarder and the raw results; rebuilt.
- [Runs of the datagram prototype on nodes](measurements/datagram-prototype-runs.md): every run of that prototype on nodes, including the invalid ones. *A prototype, since rebuilt.*
- [An independent test of variant C on real packets](measurements/independent-test-of-variant-c.md): latencies and stalls on real packets. *An early build of acknowledged citations.*
- [Ordinary packets on separate machines](measurements/separate-machines.md): 100 signers at an MTU of 1,500; acknowledged citations ended a cycle of redundant blocks. *Release 0.3.0 and builds of 0.4.0.*
- [What plain members cost the signers](measurements/plain-members-at-scale.md): 400 nodes beside a lying third; a starved event stream, the archive's traffic, and the machines' share. *In force.*
  - [plain-members-at-scale.patch](measurements/plain-members-at-scale.patch): the variants behind switches, and the traces; three were dropped.
- [Release 0.4.0 on 400 nodes](measurements/release-0.4.0-separate-machines.md): every run at an MTU of 1,500, beside release 0.3.0; one untraced stall. *Release 0.4.0.*
- [Release 0.4.0 on one machine](measurements/release-0.4.0-one-machine.md): 25 nodes on real packets, and the capacity beside release 0.3.0. *Release 0.4.0.*
- [The published figures of releases 0.2.0 and 0.3.0](measurements/earlier-published-figures.md): up to 1,000 nodes at an MTU of 60,000, and the scenarios that were not repeated. *Releases 0.2.0 and 0.3.0.*
- [What breaks first as the network ages and grows](measurements/aging.md): five failures that come with a ledger's age. *Release 0.3.0; each has a later decision.*
- [Where the time goes](measurements/where-the-time-goes.md): the stages of a transfer on 50 nodes of one machine, with [its script](measurements/where-the-time-goes.py).
- [What the fixes after release 0.4.0 cost](measurements/cost-of-fixes.md): no measurable change without faults. *Commit 05dc639d.*

### CPU time and throughput

- [CPU per transfer on 16 nodes](measurements/cpu-per-transfer.md): the limit of 40 µs was missed by 2 to 8%. *Written for release 0.1.0.*
- [The cost of a node that is no party](measurements/node-cost.md): both ratios missed their limits. *Written for release 0.2.0.*
- [Costs that do not depend on the transfer rate](measurements/fixed-costs.md): the idle and memory limits hold; cheaper signatures were rejected. *Written for release 0.2.0.*
- [Capacity](measurements/capacity.md): 90,000/s on seven nodes of two cores. *Written for release 0.2.0.*
- [Comparison with CometBFT and with the baseline commit](measurements/cometbft.md): 3.3 times CometBFT's rate on 16 nodes. *Written for release 0.1.0.*
- [What an acceptance costs its node](measurements/acceptance-cost.md): a cache and lists of decisions; 2.6 s with acceptance. *Written for release 0.2.0.*
- [Remittances on a small and a large ledger](measurements/remittance-timings.md): the proof of a return was the worst gap at 10 million entries. *Written for release 0.2.0.*
- [What the fixes after 0.2.0 cost a healthy network](measurements/cost-of-the-fixes.md): 32% more CPU time and 7% more memory. *Written for release 0.3.0.*
- [The roofline of the data path, and nine prototypes](measurements/data-path-prototypes.md): nine prototypes gained 1.6 to 2.2 times; signature aggregation gained nothing. *Release 0.3.0; partly adopted.*
  - [data-path-prototypes.patch](measurements/data-path-prototypes.patch): the prototypes and their benchmarks; partly rejected.
- [The cost of a member's own transfers](measurements/own-transfer-cost.md): fixed-base key agreement and other changes miss both limits. *Builds of 0.4.0.*
  - [own-transfer-plaintext-cache.patch](measurements/own-transfer-plaintext-cache.patch): a cache of sealed plaintexts; rejected.
- [The data path of every node](measurements/data-path.md): three regressions removed; four limits missed. *Builds of 0.4.0.*
- [The speed of payment files and statements](measurements/file-speed.md): files of 100,000 rows are now bound by the peak rate. *Builds of 0.4.0.*
  - [file-speed.py](measurements/file-speed.py): the script that times the commands.

### Reviews and independent tests

- [Release review](reviews/release-review.md): faults in the heap limit, two recovery steps and the pause check. *Written for release 0.1.0.*
- [Review of the payment and command code](reviews/payment-code-review.md): faults in money handling and user input. *Written for release 0.1.0.*
- [Review of the slot votes before version 2 is frozen](reviews/slot-votes-review.md): no conflicting finalization; one producer could stop nodes. *Written for release 0.2.0; the safety argument still applies.*
- [Review of the quarantine of late producers](reviews/quarantine-review.md): forged reports, and attacks on one region. *The quarantine is deleted.*
- [Review of the schedule, the quotas and the changed checks](reviews/schedule-and-quota-review.md): faults in timing and fairness, and no divergence. *Written for release 0.2.0.*
- [Mutation testing of money, finality and durability](reviews/mutation-testing.md): 270 mutants; each survivor that is not equivalent got a test. *Written for release 0.2.0.*
- [Checking the last features and speed changes of release 0.2.0](reviews/promise-check-new-features.md): further promises, and the defects that they found. *Written for release 0.2.0.*
- [The 27 exceptions in the documents of 0.2.0](reviews/documented-exceptions.md): each narrowed promise, compared with the known issues. *Written for release 0.3.0.*
- [Where the independent recorded check disagrees with the fixes](reviews/recorded-check-adaptations.md): two adaptations of an outside checker were reviewed and tightened. *Written for release 0.3.0.*
- [The promises with version 4's features together](reviews/promise-check-of-version-4.md): a race after a key change, two mistakes of the checker, and the fault tests that fail on TCP. *Written for release 0.4.0.*
- [The promises of release 0.4.0](reviews/promise-check-of-release-0-4-0.md): no loss or wrong answer; a saturated node refused decisions, and the checker had four mistakes. *Written for release 0.4.0.*
- [Review of the changes to the simulator's fault tests](reviews/fault-test-review.md): which fault tests had become weaker. *Written for release 0.3.0.*
- [Two suspected faults of the core](reviews/core-leads.md): neither led to a change; a node with one link can exceed 12 s. *Written for release 0.3.0.*
- [Leads on restarts, gaps and output files](reviews/leads-after-restart-and-gap.md): four of five leads were bugs. *Written for release 0.3.0.*
- [Review of the structure of release 0.3.0](reviews/structure-review.md): four oversized types, fourteen modes, and a trial of a coordinated halt. *Release 0.3.0; partly adopted.*
- [Review of the design of protocol version 4](reviews/version-4-design-review.md): eleven holes, several of which would have paid twice. *Corrected before the build.*
- [Review of the tests that changed with version 4](reviews/version-4-test-review.md): weakened tests were corrected, and the system passed them. *Builds of 0.4.0.*
- [Review of the uplink's pacer and of the datagrams](reviews/network-review.md): a longer route counted as a full uplink; no defect in keys or parser. *Builds of 0.4.0.*
- [An independent test of old IDs and of the recovery of own entries](reviews/independent-test-of-old-ids.md): no double payment, lost entry or wrong response. *Builds of 0.4.0.*
- [An independent test of payment files, protobuf and the capacity](reviews/independent-test-of-files.md): no double payment or wrong response, and a larger burst rejected. *Builds of 0.4.0.*
- [The testers' reproducers on release 0.4.0](reviews/reproducers-on-version-4.md): no double payment, loss or wrong answer in 201 scripts; on TCP with loss, a crashed third is slower than in 0.3.0.
- [Leads on release 0.4.0](reviews/leads-on-release-0-4-0.md): unconfirmed leads, what held, and the bugs that need protocol version 5. *Release 0.4.0.*
- [Review of the restored tests](reviews/restored-tests.md): which weakened tests are as strict as before.
- [Leads around protocol version 5](reviews/leads-on-version-5.md): what held, and the untried leads.
- The other places with each reported mistake, case by case: [storage](reviews/same-mistake-cases-of-storage.md), [payments](reviews/same-mistake-cases-of-payments.md), [old IDs and answers](reviews/same-mistake-cases-of-old-ids-and-answers.md), [stalls](reviews/same-mistake-cases-of-stalls.md), [tokens and clients](reviews/same-mistake-cases-of-tokens-and-clients.md).
- [Leads after that audit](reviews/leads-after-the-same-mistake-audit.md): what held, and the untried leads.
- [Review of the last edits of tests](reviews/edits-before-the-last-release.md): no assertion was lost, and three edits cover less.
- [Review of the test edits after the repeated runs](reviews/review-of-repeated-tests.md): two edits were repaired, and one covers less.
- [Leads before release 0.5.0](reviews/leads-before-release-0-5-0.md): what held, and the untried leads.
- [The promises of release 0.5.0](reviews/promise-check-of-release-0-5-0.md): no violation was traced to the product; `check-promises` lacked a rule of version 5. *Written for release 0.5.0.*
- [The testers' reproducers on release 0.5.0](reviews/reproducers-on-release-0-5-0.md): 297 of 301 pass, three show known issues, and one needs its adapted copy.

## Bugs

The [README](../README.md#known-issues) lists every open bug. An entry ends where its work ended, so it may call a bug open that a later design ended. The status here is the present one.

### Open

- [Without UDP, packet loss on long paths delays transfers](bugs/blocked-udp-with-loss.md): open. It has three cases: [a crashed third](bugs/crashed-third-with-real-loss.md), [an attack's onset](bugs/attack-onset-with-loss.md) and [a lossy near producer](bugs/lossy-near-producer-delays-bulk.md).
- [Finality resumes slowly on long paths](bugs/resumption-on-long-paths.md): open.
- [A Byzantine region kept its quarantine away](bugs/byzantine-region-voids-reports.md): replaced by acknowledged citations; [what remains](decisions/consensus/coordination-on-real-links.md#on-the-machines).
- [A row that was pending at the activation paid beside its variant](bugs/row-pending-at-activation.md): the double payment is fixed; its rule causes the open `version-3-transfer-resembles-row`.
- [blocked-udp-with-loss.patch](bugs/blocked-udp-with-loss.patch): an attempt at the first bug of this list; not adopted.
- [Concurrent files reject one separate equal payment](bugs/concurrent-files-reject-separate-payment.md): open, or partly fixed.
- [An offer that expired unused stayed charged](bugs/daily-limit-overcharges.md): open, or partly fixed.
- [A false total lets returns exceed their transfer](bugs/evicted-total-permits-excess-return.md): open, or partly fixed.
- [Lying signers hold most producers](bugs/lying-signers-hold-most-producers.md): open, or partly fixed.
- [The client took its own large request for a lagging node](bugs/own-upload-looks-like-lag.md): open, or partly fixed.
- [Without a payment key, a transfer stays pending](bugs/pending-without-payment-key.md): open, or partly fixed.
- [After a lost disk, signed offers could not be listed](bugs/signed-offers-are-not-recoverable.md): open, or partly fixed.
- [Headers, unread bodies and earlier rows exhausted a node's memory](bugs/uncharged-request-memory.md): open, or partly fixed.
- [A stolen token's payment from release 0.3.0 paid after the token's fence](bugs/version-3-payment-survives-fence.md): open, or partly fixed.
- [On version 3, a revoked token's unsent transfer paid](bugs/version-3-revocation-ends-no-payment.md): open, or partly fixed.
- [A transfer of version 3 is rejected because a row paid the same amount](bugs/version-3-transfer-resembles-row.md): open, or partly fixed.
- [Chosen account names fill one shard](bugs/aimed-account-shard-blocks-node.md): open, or partly fixed.
- [Floods without a token delay new connections](bugs/api-and-handshake-floods.md): open, or partly fixed.
- [The audit omitted checks](bugs/audit-omits-checks.md): open, or partly fixed.
- [Colluding members exhaust the reservation pool](bugs/colluders-exhaust-pools.md): open, or partly fixed.
- [A compromised node makes its member's other node fail its readiness](bugs/compromised-node-fails-readiness.md): open, or partly fixed.
- [After a loss of every disk, a stored event cursor skips new credits](bugs/cursor-after-total-loss-skips-credits.md): open, or partly fixed.
- [The decline of an offer gets 503 after a change of nodes or a restore](bugs/decline-cannot-be-confirmed.md): open, or partly fixed.
- [Every epoch stays in memory](bugs/epochs-grow-memory.md): open, or partly fixed.
- [A batch with an undated ID cannot fail over](bugs/failover-refused-for-undated-ids.md): open, or partly fixed.
- [A step of the load beside a slow third causes a false overload](bugs/false-overload-beside-slow-third.md): open, or partly fixed.
- [With a third of the producers or fewer running, large transfers are refused and slow](bugs/few-live-producers-exceed-limit.md): open, or partly fixed.
- [Links that fail for 4 s in every 10 s delay transfers beyond 12 s](bugs/flapping-links-exceed-limit.md): open, or partly fixed.
- [A Go program's look-up of a retried transfer got 409](bugs/go-user-agent-lookup-gets-conflict.md): open, or partly fixed.
- [HAProxy's health checks verify no name by default](bugs/haproxy-checks-verify-no-name.md): open, or partly fixed.
- [A lying third with large blocks exceeds 12 s on slow links](bugs/large-attack-fills-slow-links.md): open, or partly fixed.
- [In a stall of version 3, a listing names some transfers only in `undetermined`](bugs/listing-omits-undetermined-rows.md): open, or partly fixed.
- [Liars that are most of the producers can raise the block limit](bugs/lying-producers-raise-block-limit.md): open, or partly fixed.
- [One member blocks large governance actions](bugs/member-blocks-large-governance-actions.md): open, or partly fixed.
- [The secret of the reference index survives a rotation of the memo key](bugs/reference-index-secret-survives-rotation.md): open, or partly fixed.
- [Files and searches get 503 during a reindexing](bugs/reindex-refuses-files.md): open, or partly fixed.
- [The signer of release 0.3.0 cannot return a transfer with a memo](bugs/released-signer-cannot-decide.md): open, or partly fixed.
- [A removed member never learns how its open reservations ended](bugs/removed-member-shows-stale-reservations.md): open, or partly fixed.
- [Stopping a removed signer at once can stall the ledger](bugs/removed-signer-stopped-early-stalls-ledger.md): open, or partly fixed.
- [A replaced payment key and the current identity key sign an authentic backup](bugs/replaced-payment-key-signs-backup.md): open, or partly fixed.
- [A sole holder can shift the times of version 1](bugs/sole-holder-shifts-version-1-times.md): open, or partly fixed.
- [Three peers move large messages to TCP](bugs/three-peers-fill-datagram-memory.md): open, or partly fixed.
- [A credit's memo can be unreadable](bugs/undecryptable-memo-is-final.md): open, or partly fixed.
- [Unread ledger pages take a node to its heap limit](bugs/unread-ledger-pages-double-memory.md): open, or partly fixed.
- [A false balance with valid checksums is served until the next snapshot](bugs/untouched-wrong-balance-is-served.md): open, or partly fixed.
- [A revocation in the hour after version 3 rejects unrelated exchanges](bugs/version-3-exchange-gets-ds02.md): open, or partly fixed.
- [A faulty producer can pay an ID again that version 3 paid ahead of its time](bugs/version-3-future-id-pays-again.md): open, or partly fixed.
- [On an upgraded ledger, a wiped node pays nothing until it has all history from before version 4](bugs/wiped-node-waits-for-old-history.md): open, or partly fixed.
- [Keepers that withheld their confirmations filled the disks of nodes on "share"](bugs/withheld-confirmations-fill-disks.md): open, or partly fixed.
- [A lying third exceeds 12 s at the full load of large transfers](bugs/liars-delay-large-transfers.md): open, or partly fixed.
- [A flood of equivocations still exceeds 12 s in one seed of 40](bugs/equivocation-flood-exceeds-limit.md): open, or partly fixed.
- [An ID that was pending at two nodes of a removed member has two expiry events](bugs/expiry-at-two-removed-nodes-repeats.md): open, or partly fixed.
- [A load above what a link between regions carries collapses the throughput](bugs/full-region-link-collapses.md): open, or partly fixed.
- [A governance action under a replaced administration key expires without an event](bugs/governance-expiry-has-no-event.md): open, or partly fixed.
- [A large file on an idle ledger waits for blocks to grow](bugs/large-file-starts-at-base-limit.md): open, or partly fixed.
- [Liars multiply what every node stores](bugs/liars-fill-disks.md): open, or partly fixed.
- [A modified node can send a burst of 20 s of its peak rate](bugs/modified-node-exceeds-peak-rate.md): open, or partly fixed.
- [A backlog over the byte quota drains slower than the quota refills](bugs/over-quota-backlog-drains-slowly.md): open, or partly fixed.
- [An overloaded producer omits a batch that only an unmerged block holds](bugs/overloaded-producer-trusts-unmerged-blocks.md): open, or partly fixed.
- [Large Byzantine blocks delay a subscriber on 20 Mbit/s](bugs/subscriber-on-slow-link-falls-behind.md): open, or partly fixed.
- [Withheld blocks keep the latency above 4 s in some seeds](bugs/withheld-blocks-do-not-settle.md): open, or partly fixed.
- [An overload by large transfers within the required rate was refused too late](bugs/unconfirmed-overload-exceeds-limit.md): open, or partly fixed.
- [An export under new IDs can pay rows again that look like separate payments](bugs/export-resembles-separate-payments.md): open, or partly fixed.
- [For the command of 0.4.0, a file's own paid rows can count as a repeated file](bugs/release-4-append-counts-own-payments.md): open, or partly fixed.
- [At the limit of waiting approvals, a later row takes an earlier one's funds](bugs/approval-limit-reorders-file.md): open, or partly fixed.
- [Approvals fill the link to a secondary node](bugs/approvals-fill-uplink.md): open, or partly fixed.
- [A backfill stalls on a slow path](bugs/backfill-page-times-out-on-slow-path.md): open, or partly fixed.
- [A node that lacks CPU time refuses its member's payments](bugs/overloaded-member-refuses.md): open, or partly fixed.
- [A descendant's counter leg pays if the tokens were restored in place under release 0.4.0](bugs/overwritten-secondary-leg-pays.md): open, or partly fixed.
- [A restarted node refuses payments until it has caught up](bugs/restart-and-upgrade-refusals.md): open, or partly fixed.
- [A signer on a slow link refuses and delays payments](bugs/slow-link-node-refuses.md): open, or partly fixed.
- [The node closes the event stream of a consumer that reads slowly](bugs/steady-reader-loses-stream.md): open, or partly fixed.
- [A descendant's counter leg pays if its node of release 0.4.0 has never been heard](bugs/unheard-secondary-leg-pays.md): open, or partly fixed.
- [A subscriber's backup from a long catch-up stalls the recovery from a loss of every disk](bugs/catch-up-backup-stalls-recovery.md): open, or partly fixed.
- [A failover node can take a transfer back to reserved](bugs/failover-node-replays-reservation.md): open, or partly fixed.
- [A repeat at the member's other node is charged twice](bugs/failover-repeat-is-charged-twice.md): open, or partly fixed.
- [A node accepted the deciding vote for future signers that were syncing](bugs/guard-counts-syncing-future-signer.md): open, or partly fixed.
- [After a failover, a later row takes the funds of one beyond the node's share](bugs/limit-at-other-node-reorders-file.md): open, or partly fixed.
- [Without the old memo key, the repeat of a rejected acceptance gets 422](bugs/rejected-acceptance-repeat-gets-422.md): open, or partly fixed.

### Stated as an assumption or a rule

- [Two signers with old disk images forked the ledger](bugs/old-disk-images-fork-ledger.md): mitigated; the rest is an assumption of the guarantees.
- [A quorum of retired keys gives a new node another ledger](bugs/retired-keys-deceive-new-node.md): mitigated; the rest is an assumption of the guarantees.
- [A rolling restart confirmed a forward step of the clocks](bugs/wrong-clocks-at-start.md): mitigated; the rest is an assumption of the guarantees.
- [Revocation strands replaced secondary](bugs/revocation-strands-replaced-secondary.md): mitigated; the rest is an assumption of the guarantees.
- [A file that was cut at a row boundary was paid in part](bugs/truncated-csv-exits-zero.md): partly fixed; a file that is cut at a row boundary is valid.
- [Counters in a reference were taken for typing errors](bugs/counter-reference-is-refused.md): that refusal is now the rule for equal payments.

### Ended by a later design

The first fix of these bugs was partial, or its mechanism has since been replaced.

- [A secondary node reported a rejection that an acknowledged retry followed](bugs/unpaid-report-after-retry.md): ended by one outcome per ID.
- [Lookup reports unannounced retry](bugs/lookup-reports-unannounced-retry.md): ended by one outcome per ID.
- [Delayed node reports paid ID rejected](bugs/delayed-node-reports-paid-id-rejected.md): ended by one outcome per ID.
- [Large retry acknowledged unannounced](bugs/large-retry-acknowledged-unannounced.md): ended by one outcome per ID.
- [A repeated message acknowledged a retry that its node had not](bugs/message-acknowledges-unannounced-retry.md): ended by one outcome per ID.
- [Reconnection acknowledges unannounced retry](bugs/reconnection-acknowledges-unannounced-retry.md): ended by one outcome per ID.
- [Restart drops file retry announcement](bugs/restart-drops-file-retry-announcement.md): ended by one outcome per ID.
- [With a secondary node down, a file's retry waited 13 s for each request](bugs/file-retry-waits-per-request.md): ended by one outcome per ID.
- [A node's own marker canceled an extension that it had acknowledged](bugs/extension-canceled-by-own-marker.md): ended by one outcome per ID.
- [The extension of a client-signed transfer was not sent after a restart](bugs/extension-lost-at-restart.md): ended by one outcome per ID.
- [A secondary's late batch made the primary cancel its extension](bugs/late-batch-cancels-extension.md): ended by one outcome per ID.
- [A marker in a gap blocked the retry](bugs/marker-in-gap-blocks-retry.md): ended by one outcome per ID.
- [A retry could not execute after the activation](bugs/retry-stuck-at-activation.md): ended by one outcome per ID.
- [An identity key could decide the outcome of an ID](bugs/identity-key-consumes-ids.md): ended by expiry as an outcome.
- [Revoked key expires future ID](bugs/revoked-key-expires-future-id.md): ended by expiry as an outcome.
- [Replaced keys expire future ID](bugs/replaced-keys-expire-future-id.md): ended by expiry as an outcome.
- [A restore repeats a local expiry event](bugs/version-1-restore-repeats-expiry-event.md): ended by expiry as an outcome.
- [A typing error in the reference pays a file again](bugs/two-references-pay-twice.md): ended by fingerprints.
- [IDs removed pays twice](bugs/ids-removed-pays-twice.md): ended by fingerprints.
- [A paid file was paid again once every row had an ID](bugs/ids-added-pays-twice.md): ended by fingerprints.
- [Pending file variant pays twice](bugs/pending-file-variant-pays-twice.md): ended by fingerprints.
- [Lagging node pays file twice](bugs/lagging-node-pays-file-twice.md): ended by fingerprints.
- [Lagging node pays resent return](bugs/lagging-node-pays-resent-return.md): ended by fingerprints.
- [First release reference case pays twice](bugs/first-release-reference-case-pays-twice.md): ended by fingerprints.
- [First release greek reference pays twice](bugs/first-release-greek-reference-pays-twice.md): ended by fingerprints.
- [Greek reference slows messages](bugs/greek-reference-slows-messages.md): ended by fingerprints.
- [A daily file was paid again when its reference was corrected](bugs/corrected-reference-pays-twice.md): ended by fingerprints.
- [A retried file blocks an unrelated file with a similar reference](bugs/retried-file-blocks-similar-reference.md): ended by fingerprints.
- [A retried file paid again under a mistyped reference](bugs/retried-file-pays-under-mistyped-reference.md): ended by fingerprints.
- [Release 0.1.0 pays a later release's file again](bugs/rollback-pays-file-twice.md): ended by fingerprints.
- [A declined first retry keeps a file's other rows from their retry](bugs/declined-retry-blocks-file.md): ended by manifests.
- [A moved row was paid twice while its retry was unknown to the node](bugs/changed-retry-pays-row-twice.md): ended by manifests.
- [Continued file ignores revision](bugs/continued-file-ignores-revision.md): ended by manifests.
- [Tombstones blocked retries and hid paid files](bugs/corrected-retry-blocks-file.md): ended by manifests.
- [Deleted rejected row pays twice](bugs/deleted-rejected-row-pays-twice.md): ended by manifests.
- [An expired first row blocked its file](bugs/expired-first-row-blocks-file.md): ended by manifests.
- [Inserted equal row pays twice](bugs/inserted-equal-row-pays-twice.md): ended by manifests.
- [Later revision hides retry](bugs/later-revision-hides-retry.md): ended by manifests.
- [Each tombstone needed an approval](bugs/tombstone-needs-approval.md): ended by manifests.
- [The checks of a reference matched too much](bugs/accented-reference-skips-file.md): ended by manifests.
- [A Greek reference in capitals paid a file twice](bugs/greek-capitals-pay-twice.md): ended by manifests.
- [A reserved pacs.008 settled after its deadline](bugs/accepted-after-message-deadline.md): ended by deadlines in execution.
- [A change of policy lets a pacs.008 settle after its deadline](bugs/policy-change-passes-deadline.md): ended by deadlines in execution.
- [A reservation's timeout ran for the first 12 s of a stall](bugs/short-timeout-runs-in-stall.md): ended by deadlines in execution.
- [Rotation pays stolen transfers](bugs/rotation-pays-stolen-transfers.md): ended by fences and cutoffs.
- [Revoked token offer pays](bugs/revoked-token-offer-pays.md): ended by fences and cutoffs.
- [Stranded update changes promoted node](bugs/stranded-update-changes-promoted-node.md): ended by fences and cutoffs.
- [An old ID paid again at a node that lacked its history](bugs/unverifiable-id-pays-twice.md): ended by dated IDs.
- [A creditor that is down keeps a file from paying the others](bugs/down-creditor-blocks-file.md): ended by dated IDs.
- [A later request took the funds of rows in transit](bugs/bulk-row-overtaken.md): ended by sequences.
- [Cut off primary blocks secondary debits](bugs/cut-off-primary-blocks-secondary-debits.md): ended by sequences.
- [Rows without funds take over 12 s to be rejected](bugs/unfunded-rows-are-rejected-slowly.md): ended by sequences.
- [At the limit of open reservations, arbitrary rows of a file were rejected](bugs/file-order-at-reservation-limit.md): ended by sequences.
- [A valid return is refused beyond 8 million returned transfers](bugs/return-refused-for-good.md): ended by returns that state their earlier total.
- [HAProxy stays on lagging primary](bugs/haproxy-stays-on-lagging-primary.md): ended by the comparison of checkpoint ages.
- [Lag hold blocks failover](bugs/lag-hold-blocks-failover.md): ended by the comparison of checkpoint ages.
- [Slow own link flaps readiness](bugs/slow-own-link-flaps-readiness.md): ended by the comparison of checkpoint ages.
- [Varying delay flaps readiness](bugs/varying-delay-flaps-readiness.md): ended by the comparison of checkpoint ages.
- [A pruning creditor listed a rejection that a later attempt followed](bugs/creditor-lists-superseded-rejection.md): ended by listing a creditor's last own attempt.
- [Removed creditor lists superseded rejection](bugs/removed-creditor-lists-superseded-rejection.md): ended by listing a creditor's last own attempt.
- [A short split quarantined honest producers](bugs/honest-producers-quarantined.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [False preferences delay a network that is partly on 0.2.0](bugs/false-preference-delays-mixed-network.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [Blocks withheld from one region delayed transfers](bugs/withheld-large-blocks.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [Under packet loss, the quarantine held honest producers](bugs/evasive-third-with-loss.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [Lying third with real loss](bugs/lying-third-with-real-loss.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [A crashed third with packet loss took over 12 s](bugs/crashed-third-with-loss.md): its fix was replaced by datagrams and acknowledged citations; the attacks that remain are open above.
- [Untraced slow runs](bugs/untraced-slow-runs.md): never traced; the measured design is gone.
- [On real TCP, the first large request takes 13 s](bugs/first-file-stalls-real-tcp.md): ended by datagrams.
- [Two proposals stop ledger](bugs/two-proposals-stop-ledger.md): ended with protocol versions 1 and 2 and their releases.
- [Removals around new signer stop ledger](bugs/removals-around-new-signer-stop-ledger.md): ended with protocol versions 1 and 2 and their releases.
- [A node of 0.1.0 can send the deciding vote for a change that stops the ledger](bugs/released-node-enacts-unsafe-change.md): ended with protocol versions 1 and 2 and their releases.
- [Invalid governance votes stalled every node](bugs/governance-payload-stalls-finality.md): ended with protocol versions 1 and 2 and their releases.
- [A restored attempt paid an expired ID in protocol version 1](bugs/version-1-expired-id-is-paid.md): ended with protocol versions 1 and 2 and their releases.
- [An expired attempt stays pending during a suspension](bugs/suspended-attempt-stays-pending.md): ended with protocol versions 1 and 2 and their releases.
- [Offer repeat is charged after upgrade](bugs/offer-repeat-is-charged-after-upgrade.md): ended with protocol versions 1 and 2 and their releases.
- [During an upgrade, a member that had replaced its administration key shared no tokens](bugs/old-secondary-loses-token-exchange.md): ended with protocol versions 1 and 2 and their releases.
- [In protocol version 1, a shortened file can pay a row twice](bugs/shortened-file-pays-twice-in-version-1.md): ended with protocol versions 1 and 2 and their releases.
- [Version 1 rejection reported pending](bugs/version-1-rejection-reported-pending.md): ended with protocol versions 1 and 2 and their releases.
- [The runbook's wait after a revocation did not end in protocol version 1](bugs/version-1-theft-procedure-never-ends.md): ended with protocol versions 1 and 2 and their releases.
- [Failover reports version 1 rejection](bugs/failover-reports-version-1-rejection.md): ended with protocol versions 1 and 2 and their releases.

### Fixed

- [The signers resumed below a backup that was taken right after a snapshot's installation](bugs/installed-snapshot-backup-is-forked.md): fixed.
- [After a loss of every disk, a memo that only a restored outbox had was lost](bugs/memo-in-restored-outbox-is-lost.md): fixed.
- [A descendant's counter leg paid if its secondary was replaced by a node of release 0.4.0](bugs/replaced-secondary-leg-pays.md): fixed.
- [The runbook forked the ledger below a subscriber's newest backup](bugs/newest-backup-of-subscriber-is-lost.md): fixed.
- [A removed machine revoked the member's tokens at a node that was behind](bugs/removed-machine-reaches-lagging-node.md): fixed.
- [With a secondary node, a large request through nginx never completed on a slow link](bugs/slow-upload-through-nginx.md): fixed.
- [A creditor that had skipped a part of the ledger could not prove an earlier payment](bugs/creditor-with-outage-proves-no-payment.md): fixed.
- [One lost memo left a permanent gap after a snapshot](bugs/lost-memo-leaves-permanent-gap.md): fixed.
- [A removed member's stream repeated its expiries](bugs/removed-member-repeats-expiry-events.md): fixed.
- [The same held for a known name whose descendants only the silent node had.](bugs/unknown-name-spares-old-descendant.md): fixed.
- [Lost history after committee changes and outages](bugs/archive-handover.md): fixed.
- [Acceptance in stall passes deadline](bugs/acceptance-in-stall-passes-deadline.md): fixed.
- [An acceptance was refused hours before its deadline](bugs/acceptance-refused-before-deadline.md): fixed.
- [The guard accepted parameters that starve merging](bugs/accepted-parameters-starve-merging.md): fixed.
- [An acknowledged retry vanished in a gap](bugs/acknowledged-retry-dropped-in-gap.md): fixed.
- [An acknowledged transfer vanished after a snapshot](bugs/acknowledged-transfer-dropped-by-snapshot.md): fixed.
- [A backup without one of its payments was accepted](bugs/altered-backup-drops-entries.md): fixed.
- [A backup with invented expiries was accepted](bugs/altered-backup-invents-expiry.md): fixed.
- [An approved payment could be sent with another label](bugs/approval-ignores-label.md): fixed.
- [An approved offer could be signed with any memo](bugs/approval-ignores-offer-memo.md): fixed.
- [Later rows took the funds of a row that waited for an approval](bugs/approval-reorders-file-rows.md): fixed.
- [The list of approvals kept a decided transfer as `reserved`](bugs/approval-stays-reserved.md): fixed.
- [Sharing thousands of approvals took minutes](bugs/approvals-replicate-quadratically.md): fixed.
- [An attribute on EndToEndId hid a payment from searches](bugs/attribute-hides-end-to-end-id.md): fixed.
- [Audit fails after lower block limits](bugs/audit-fails-after-lower-block-limits.md): fixed.
- [Two IDs that differ by the marker mask failed every audit](bugs/audit-fails-after-marker-id-pair.md): fixed.
- [Audit fails after revoked payment key](bugs/audit-fails-after-revoked-payment-key.md): fixed.
- [The backfill ignored history from before a snapshot](bugs/backfill-ignores-earlier-range.md): fixed.
- [Listings omitted backfilled transfers](bugs/backfilled-transfers-unlisted.md): fixed.
- [A backup revealed the references in memos](bugs/backup-reveals-references.md): fixed.
- [The block limits stopped scaling at high block rates](bugs/block-limit-floor-doubles-filler.md): fixed.
- [A blocked fsync of an expiry held every request](bugs/blocked-expiry-write-hangs-requests.md): fixed.
- [Blocked outbox write stays ready](bugs/blocked-outbox-write-stays-ready.md): fixed.
- [A request got no response while a write of the tokens hung](bugs/blocked-token-write-holds-request.md): fixed.
- [Bulk wait overwrites pending](bugs/bulk-wait-overwrites-pending.md): fixed.
- [A retry paid after its file was cancelled](bugs/cancelled-file-pays-retry.md): fixed.
- [Catch up trusts removed secondary](bugs/catch-up-trusts-removed-secondary.md): fixed.
- [Catch up waits three pauses](bugs/catch-up-waits-three-pauses.md): fixed.
- [Cited tests skip the default version](bugs/cited-tests-skip-the-default-version.md): fixed.
- [A long clearing system made statements invalid](bugs/clearing-system-breaks-schema.md): fixed.
- [Client cannot fail over to released node](bugs/client-cannot-fail-over-to-released-node.md): fixed.
- [Client stays on paused primary in stall](bugs/client-stays-on-paused-primary-in-stall.md): fixed.
- [A common EndToEndId blocked a return](bugs/common-reference-blocks-return.md): fixed.
- [Concurrent votes bypass combination check](bugs/concurrent-votes-bypass-combination-check.md): fixed.
- [A waiting concurrent request was reset after 30 s](bugs/concurrent-wait-reset-after-30-s.md): fixed.
- [A burst of connections with a valid token was evicted](bugs/connection-burst-is-evicted.md): fixed.
- [A consistency proof accepted a receipt with 100 times the amount](bugs/consistency-accepts-forged-amount.md): fixed.
- [Coordination does not end on a slow network](bugs/coordination-never-ends.md): fixed.
- [A copy of an old epochs file counted as recent](bugs/copied-epochs-file-counts-as-recent.md): fixed.
- [A corrupt file of the tokens named no recovery step](bugs/corrupt-tokens-file-names-no-step.md): fixed.
- [A thief's counter leg paid after the steps for a stolen identity or administration key](bugs/counter-leg-outlasts-key-recovery.md): fixed.
- [After a crash, final payments had no record of their token](bugs/crash-loses-submission-records.md): fixed.
- [CSV statement claims current](bugs/csv-statement-claims-current.md): fixed.
- [A `BizPrcgDt` of the present moment was "in the future"](bugs/current-processing-time-is-refused.md): fixed.
- [A revoked token still searched memos at a cut-off node](bugs/cut-off-node-searches-memos.md): fixed.
- [A cut-off node served memos to a revoked token without a time limit](bugs/cut-off-node-serves-revoked-token.md): fixed.
- [A secondary node stayed ready behind its cut-off primary](bugs/cut-off-site-stays-ready.md): fixed.
- [Cut problem ends wait](bugs/cut-problem-ends-wait.md): fixed.
- [DAG not pruned behind own block](bugs/dag-not-pruned-behind-own-block.md): fixed.
- [A camt.056 with a settlement date still recalled the earlier payment](bugs/dated-recall-hits-earlier-payment.md): fixed.
- [One passed deadline hid the report of a partly paid message](bugs/deadline-hides-paid-transactions.md): fixed.
- [Decision event hides missing memo](bugs/decision-event-hides-missing-memo.md): fixed.
- [A decline succeeded for a counter leg whose approval a restored directory lacked](bugs/decline-ignores-copy-before-request.md): fixed.
- [A decline succeeded once the node that had used the approval was removed](bugs/decline-ignores-removed-secondary.md): fixed.
- [A decline succeeded for a signed counter leg after an unpaid attempt](bugs/decline-ignores-renewed-offer.md): fixed.
- [A decline succeeded for a payment that a node of 0.2.0 had accepted](bugs/decline-misses-old-secondary-payment.md): fixed.
- [`token decline` left the approvals after a failed one valid](bugs/decline-stops-at-first-error.md): fixed.
- [A decline succeeded for a payment that was paid](bugs/declined-payment-is-paid.md): fixed.
- [Deleting the snapshots ended snapshots and pruning](bugs/deleted-snapshots-stop-pruning.md): fixed.
- [The log lacked the denials that a handler decided](bugs/denials-missing-from-log.md): fixed.
- [A founder could give itself 6,553 times the quota](bugs/descriptor-hides-quota-weight.md): fixed.
- [An agent's BIC overruled its clearing ID](bugs/disagreeing-clearing-id-paid.md): fixed.
- [Two ditto marks turned a row into a memo](bugs/ditto-marks-swallow-row.md): fixed.
- [The documents contradicted each other](bugs/documents-contradict.md): fixed.
- [Down node hides payment from recall](bugs/down-node-hides-payment-from-recall.md): fixed.
- [A dry run passed a closed credit account](bugs/dry-run-passes-closed-account.md): fixed.
- [Earlier stall refuses acceptance](bugs/earlier-stall-refuses-acceptance.md): fixed.
- [Empty page says nothing waits](bugs/empty-page-says-nothing-waits.md): fixed.
- [Entry changes with new currency](bugs/entry-changes-with-new-currency.md): fixed.
- [Many epochs exhausted a node's memory](bugs/epochs-exhaust-memory.md): fixed.
- [A start with a newer epochs file repeated old expiry events](bugs/epochs-file-repeats-expiry-events.md): fixed.
- [The event of a decision lacked its memo during a backfill](bugs/event-in-gap-lacks-memo.md): fixed.
- [An event stream ended for good while its gap was being filled](bugs/events-exits-during-backfill.md): fixed.
- [The repeat of a paid exchange got 422 after the activation](bugs/exchange-across-activation.md): fixed.
- [`exchange list` hid that its list was incomplete](bugs/exchange-list-hides-incomplete.md): fixed.
- [A relayed batch did not expire while the primary was down](bugs/expiry-ignores-secondary.md): fixed.
- [Export fails in stall after AM04](bugs/export-fails-in-stall-after-am04.md): fixed.
- [An extension or an early retry paid later rows of a bulk request first](bugs/extension-reorders-rows.md): fixed.
- [Most failed fsyncs exited with status 1](bugs/failed-fsync-exits-with-1.md): fixed.
- [A failed start of 0.1.0 made the next start delete the history](bugs/failed-rollback-deletes-history.md): fixed.
- [A failed start discarded an intact vote log](bugs/failed-start-discards-vote-log.md): fixed.
- [Failover lookup hides return](bugs/failover-lookup-hides-return.md): fixed.
- [Failover never reaches second node](bugs/failover-never-reaches-second-node.md): fixed.
- [A failover node held an event stream with heartbeats](bugs/failover-node-withholds-events.md): fixed.
- [Failover receipt ignores attempt](bugs/failover-receipt-ignores-attempt.md): fixed.
- [Failover refuses BIC](bugs/failover-refuses-bic.md): fixed.
- [Failover repeats withholding node](bugs/failover-repeats-withholding-node.md): fixed.
- [Failover stops at untrusted certificate](bugs/failover-stops-at-untrusted-certificate.md): fixed.
- [A false balance with a valid checksum was served](bugs/false-balance-is-served.md): fixed.
- [Few producers look like cut off](bugs/few-producers-look-like-cut-off.md): fixed.
- [A file ignored its timeout at a paused node](bugs/file-ignores-timeout-at-paused-node.md): fixed.
- [A row was reported as refused after a lost response](bugs/file-reports-not-paid-after-lost-response.md): fixed.
- [A rerun after a failover said "not paid" for a row that then paid](bugs/file-rerun-reports-stored-row-not-paid.md): fixed.
- [A secondary node reported RJCT for a row whose retry was acknowledged](bugs/file-retry-reported-rejected.md): fixed.
- [`restore --fill-gaps` took nothing from a backup after a key rotation](bugs/fill-gaps-ignores-backup-after-rotation.md): fixed.
- [`restore --fill-gaps` used a backup only for the end of the last gap](bugs/fill-gaps-ignores-earlier-gap.md): fixed.
- [Find denies transfer without memo key](bugs/find-denies-transfer-without-memo-key.md): fixed.
- [First file slow with many producers](bugs/first-file-slow-with-many-producers.md): fixed.
- [First release message reported rejected](bugs/first-release-message-reported-rejected.md): fixed.
- [First release payment loses references](bugs/first-release-payment-loses-references.md): fixed.
- [Forced vote activates unknown version](bugs/forced-vote-activates-unknown-version.md): fixed.
- [Forwarded batches under a random key stopped a member's payments](bugs/forwarded-batches-block-member.md): fixed.
- [On a full disk, a shorter retention period freed nothing](bugs/full-disk-prunes-nothing-before-savepoint.md): fixed.
- [A token that filled the outbox kept its revocation from the ledger](bugs/full-outbox-refuses-revocation.md): fixed.
- [Full tokens disk fails payments silently](bugs/full-tokens-disk-fails-payments-silently.md): fixed.
- [The step for a full thin volume lost later transfers](bugs/full-volume-step-omits-reboot.md): fixed.
- [A credit in transit paid later rows of a bulk request](bugs/funding-in-transit-reorders-rows.md): fixed.
- [A certificate that was not valid yet replaced the valid one](bugs/future-certificate-replaces-valid-one.md): fixed.
- [A node with a gap missed the second revocation of a name](bugs/gap-hides-later-name-revocation.md): fixed.
- [The last step for a gap removed confirmed entries](bugs/gap-restore-step-loses-entries.md): fixed.
- [A damaged copy of a paid message got a group rejection](bugs/group-rejection-of-paid-message.md): fixed.
- [Guard counts signer that cannot vote](bugs/guard-counts-signer-that-cannot-vote.md): fixed.
- [A removed secondary's handoff stalled after a key revocation](bugs/handoff-stalls-after-key-revocation.md): fixed.
- [HAProxy accepts other hosts certificate](bugs/haproxy-accepts-other-hosts-certificate.md): fixed.
- [HAProxy refused nodes with a certificate for their IP address](bugs/haproxy-refuses-ip-certificate.md): fixed.
- [After a reload of HAProxy, every request got 503](bugs/haproxy-reload-marks-nodes-down.md): fixed.
- [HAProxy selects primary with history gap](bugs/haproxy-selects-primary-with-history-gap.md): fixed.
- [HAProxy slow consumer blocks payments](bugs/haproxy-slow-consumer-blocks-payments.md): fixed.
- [HAProxy stream stays on isolated node](bugs/haproxy-stream-stays-on-isolated-node.md): fixed.
- [Healthy signers reported failed](bugs/healthy-signers-reported-failed.md): fixed.
- [A gap in the history blocked every pacs.004](bugs/history-gap-blocks-return-messages.md): fixed.
- [A history gap refused decisions](bugs/history-gap-refuses-decisions.md): fixed.
- [History gap refuses message permanently](bugs/history-gap-refuses-message-permanently.md): fixed.
- [Another member's memos took gigabytes for one page](bugs/incoming-memos-exhaust-creditor-memory.md): fixed.
- [The check of an incoming pacs.008 was too strict and too lax](bugs/incoming-message-checks.md): fixed.
- [A listing by ID omitted a transfer in a gap](bugs/incoming-transfer-in-gap-looks-absent.md): fixed.
- [The rebuild of the block index collided with its own lock](bugs/index-rebuild-fails-on-own-lock.md): fixed.
- [Invalid memo stops bulk](bugs/invalid-memo-stops-bulk.md): fixed.
- [A lagging node refused a paid return for good](bugs/lagging-node-refuses-paid-original.md): fixed.
- [Lagging node refuses valid return message](bugs/lagging-node-refuses-valid-return-message.md): fixed.
- [Lagging node returns earlier payment](bugs/lagging-node-returns-earlier-payment.md): fixed.
- [A transfer with a large label could never be returned](bugs/large-label-blocks-return.md): fixed.
- [Largest batch starves](bugs/largest-batch-starves.md): fixed.
- [One late decision refused the rest of its request](bugs/late-decision-refuses-later-ones.md): fixed.
- [A node could not return a transfer that it held](bugs/later-gap-blocks-return.md): fixed.
- [Latest cursor is not exposed](bugs/latest-cursor-is-not-exposed.md): fixed.
- [Latest cursor of stale node](bugs/latest-cursor-of-stale-node.md): fixed.
- [Latest cursor replays expiries](bugs/latest-cursor-replays-expiries.md): fixed.
- [A ledger page that ran into a gap broke its connection](bugs/ledger-page-aborts-at-gap.md): fixed.
- [A limited token made another token's transfer pay after its deadline](bugs/limited-token-extends-foreign-payment.md): fixed.
- [A limited token got a counter leg for terms that another token had signed](bugs/limited-token-signs-other-memo.md): fixed.
- [Keys behind a symbolic link entered every backup](bugs/linked-keys-enter-backup.md): fixed.
- [In a stall, a listing ended at a lack of funds](bugs/listing-fails-in-stall.md): fixed.
- [Listing rejected after paid retry](bugs/listing-rejected-after-paid-retry.md): fixed.
- [Look up stays stale](bugs/look-up-stays-stale.md): fixed.
- [Lookup stays on isolated failover node](bugs/lookup-stays-on-isolated-failover-node.md): fixed.
- [An ID with many retries became unknown](bugs/many-retries-block-listing.md): fixed.
- [The marker of a marker made an unpaid ID final](bugs/marker-of-marker-reports-final.md): fixed.
- [Marker proof splits execution](bugs/marker-proof-splits-execution.md): fixed.
- [A marker replaced the entry of a transfer](bugs/marker-replaces-paid-transfer.md): fixed.
- [Member withdraws own suspension](bugs/member-withdraws-own-suspension.md): fixed.
- [Memo key breaks XML](bugs/memo-key-breaks-xml.md): fixed.
- [A message held the history worker for minutes](bugs/message-header-blocks-history-reads.md): fixed.
- [A message of 0.6 MB took gigabytes](bugs/message-namespace-exhausts-memory.md): fixed.
- [A message got 422 although it paid a transaction](bugs/message-refusal-after-payment.md): fixed.
- [A crash just after midnight restored a part of a daily limit](bugs/midnight-crash-restores-daily-limit.md): fixed.
- [Four answers misstated what the node knew](bugs/misleading-refusals.md): fixed.
- [A node without the start of its chain log was ready](bugs/missing-chain-segment-stays-ready.md): fixed.
- [A missing first segment of the member history went unnoticed](bugs/missing-history-segment-pays-twice.md): fixed.
- [Members that had moved their disks stalled the committee that they joined](bugs/moved-non-signers-stall-new-committee.md): fixed.
- [MTU black hole stays ready](bugs/mtu-black-hole-stays-ready.md): fixed.
- [A faulty producer in the sender's region gets every resend](bugs/near-producer-captures-resends.md): fixed.
- [A file with the nil UUID was sent in part](bugs/nil-id-sends-other-rows.md): fixed.
- [The node's time zone moved a deadline](bugs/node-time-zone-moves-deadline.md): fixed.
- [Node without producers stays ready](bugs/node-without-producers-stays-ready.md): fixed.
- [Counter legs and idle connections used up the file descriptors](bugs/offers-exhaust-file-descriptors.md): fixed.
- [An older key replacement reverted a voted one](bugs/older-key-replacement-reverts-voted-one.md): fixed.
- [One holder with a wrong slot stopped the backfill](bugs/one-holder-stops-backfill.md): fixed.
- [A vote for an open proposal registered a revoked key again](bugs/open-proposal-restores-revoked-key.md): fixed.
- [Outbox gauge zero after restart](bugs/outbox-gauge-zero-after-restart.md): fixed.
- [An outdated proposal from version 2 blocks its change](bugs/outdated-proposal-cannot-be-replaced.md): fixed.
- [Output files are not synced](bugs/output-files-are-not-synced.md): fixed.
- [Over quota node keeps resending](bugs/over-quota-node-keeps-resending.md): fixed.
- [Overlapping file is refused](bugs/overlapping-file-is-refused.md): fixed.
- [An overload was admitted for too long](bugs/overload-admitted-late.md): fixed.
- [A message from the evening before settled before its `FrTm`](bugs/overnight-message-pays-before-from-time.md): fixed.
- [Override adopts unusable lock](bugs/override-adopts-unusable-lock.md): fixed.
- [Oversized event blocks stream](bugs/oversized-event-blocks-stream.md): fixed.
- [Oversized item stops bulk](bugs/oversized-item-stops-bulk.md): fixed.
- [Own reservation has no debit event](bugs/own-reservation-has-no-debit-event.md): fixed.
- [A pacs.008 settled after its deadline](bugs/paid-after-message-deadline.md): fixed.
- [A node reported paid IDs as unpaid after a snapshot](bugs/paid-id-reported-unpaid-after-snapshot.md): fixed.
- [A time without an offset hid the report of a paid message](bugs/paid-message-refused-for-time-zone.md): fixed.
- [Pause steps time back](bugs/pause-steps-time-back.md): fixed.
- [Pauses move ledger time forward](bugs/pauses-move-ledger-time-forward.md): fixed.
- [`update` published a payment key that the paying secondary had not loaded](bugs/payment-key-check-skips-secondary.md): fixed.
- [Plain member follows clock step](bugs/plain-member-follows-clock-step.md): fixed.
- [Plain member keeps wrong clock](bugs/plain-member-keeps-wrong-clock.md): fixed.
- [A plain repeat revived an expired acceptance](bugs/plain-repeat-revives-acceptance.md): fixed.
- [Each poll of a retry sent a refused payment again](bugs/polling-resends-refused-payment.md): fixed.
- [Positions mix two days](bugs/positions-mix-two-days.md): fixed.
- [Primary without key blocks failover](bugs/primary-without-key-blocks-failover.md): fixed.
- [A producer without its consensus key gave no warning](bugs/producer-without-consensus-key-is-silent.md): fixed.
- [Promise check was loosened](bugs/promise-check-was-loosened.md): fixed.
- [Promoted node takes itself for removed](bugs/promoted-node-takes-itself-for-removed.md): fixed.
- [Promoted secondary cannot vote](bugs/promoted-secondary-cannot-vote.md): fixed.
- [Promotion refuses message for good](bugs/promotion-refuses-message-for-good.md): fixed.
- [Promotion reports an error](bugs/promotion-reports-an-error.md): fixed.
- [A pruning node reported a paid ID as rejected](bugs/pruned-retry-reported-rejected.md): fixed.
- [Pruning stopped after a fallback to a snapshot](bugs/pruning-stops-after-snapshot-fallback.md): fixed.
- [Pruning test lists deleted table](bugs/pruning-test-lists-deleted-table.md): fixed.
- [Quorum returns but snapshot is refused](bugs/quorum-returns-but-snapshot-is-refused.md): fixed.
- [A raised delay bound outlasted the stall](bugs/raised-delay-bound-outlasts-stall.md): fixed.
- [An unwritable tokens directory failed the readiness of nodes that paid](bugs/read-only-tokens-directory-fails-readiness.md): fixed.
- [A read token blocked payments and its own revocation](bugs/read-token-blocks-payments-and-revocation.md): fixed.
- [The README's latencies did not state their MTU](bugs/readme-omits-mtu.md): fixed.
- [Resource attacks that were only reasoned](bugs/reasoned-resource-attacks.md): reproduced and fixed.
- [A camt.056 for an unpaid payment recalled an older one](bugs/recall-hits-earlier-payment.md): fixed.
- [A receipt confirmed a memo that the creditor could not read](bugs/receipt-proves-unreadable-memo.md): fixed.
- [Redemption passes for a credit](bugs/redemption-passes-for-a-credit.md): fixed.
- [A reference in capitals paid a file twice](bugs/reference-case-pays-twice.md): fixed.
- [A refusal said that an unpaid row was paid](bugs/refusal-calls-unpaid-row-paid.md): fixed.
- [The retry of a transfer that was refused with AM04 did nothing](bugs/refusal-with-am04-ignores-retry.md): fixed.
- [Refused row is paid by repeat](bugs/refused-row-is-paid-by-repeat.md): fixed.
- [A bounced file held back the member's governance actions and acceptances](bugs/rejected-file-blocks-governance.md): fixed.
- [A relayed expiry became undetermined after pruning](bugs/relayed-expiry-becomes-undetermined.md): fixed.
- [Released backup attestation untested](bugs/released-backup-attestation-untested.md): fixed.
- [Removed committee keeps last certificate](bugs/removed-committee-keeps-last-certificate.md): fixed.
- [Removed creditor omits rejection by ID](bugs/removed-creditor-omits-rejection-by-id.md): fixed.
- [A removed member's node reported a decided transfer as reserved](bugs/removed-debtor-stays-reserved.md): fixed.
- [A removed member with a secondary could create no token](bugs/removed-member-creates-no-token.md): fixed.
- [Removed member with epochs file reads nothing](bugs/removed-member-with-epochs-file-reads-nothing.md): fixed.
- [Removed node exhausts token count](bugs/removed-node-exhausts-token-count.md): fixed.
- [A removed secondary node acknowledged transfers](bugs/removed-secondary-acknowledges-transfers.md): fixed.
- [A removed secondary kept half of every daily limit for good](bugs/removed-secondary-keeps-daily-share.md): fixed.
- [The steps for a compromised secondary left two secrets that paid](bugs/removed-secondary-keeps-tokens.md): fixed.
- [A removed secondary did not hand off other members' batches](bugs/removed-secondary-strands-relayed-batch.md): fixed.
- [Removed signer keeps last certificate](bugs/removed-signer-keeps-last-certificate.md): fixed.
- [A repeat did not wait for the retry of another node](bugs/repeat-does-not-wait.md): fixed.
- [A repeat got a permanent DT01 for a transfer that then paid](bugs/repeat-gets-dt01-then-pays.md): fixed.
- [The repeat of an earlier message retried its transaction again](bugs/repeated-message-retries-again.md): fixed.
- [A repeated account policy reopened an account during a history gap](bugs/repeated-policy-reopens-account-in-gap.md): fixed.
- [A repeated `promote-secondary` demoted the node](bugs/repeated-promotion-demotes-node.md): fixed.
- [A repeated `promote-secondary` suggested `--force`](bugs/repeated-promotion-suggests-force.md): fixed.
- [Replace keys invalidated by memo key](bugs/replace-keys-invalidated-by-memo-key.md): fixed.
- [A secondary that a stolen administration key had registered could create tokens after the recovery](bugs/replace-keys-leaves-foreign-secondary.md): fixed.
- [Replaced machine expires future IDs](bugs/replaced-machine-expires-future-ids.md): fixed.
- [Transfers at a replaced secondary node got no terminal status](bugs/replaced-secondary-strands-transfers.md): fixed.
- [Replay from archive crawls across epochs](bugs/replay-from-archive-crawls-across-epochs.md): fixed.
- [Report replaces stream link](bugs/report-replaces-stream-link.md): fixed.
- [A secondary that was registered again let a token exceed its daily limit](bugs/reregistered-secondary-exceeds-daily-limit.md): fixed.
- [Reregistered secondary misses removal](bugs/reregistered-secondary-misses-removal.md): fixed.
- [A secondary that was registered again kept reporting its removal](bugs/reregistered-secondary-stays-removed.md): fixed.
- [A rerun paid a row after its deadline](bugs/rerun-drops-deadline.md): fixed.
- [A token without read_memos could not continue its file](bugs/rerun-without-read-memos.md): fixed.
- [A transaction that its resent message paid was reported as refused](bugs/resent-message-reported-unpaid.md): fixed.
- [A paid return got a group rejection under a new MsgId](bugs/resent-return-reported-rejected.md): fixed.
- [Reserved transfer blocks bulk remainder](bugs/reserved-transfer-blocks-bulk-remainder.md): fixed.
- [A message with another CreDtTm or AppHdr retried its transaction again](bugs/restamped-message-retries-again.md): fixed.
- [Restart forgets deferred token](bugs/restart-forgets-deferred-token.md): fixed.
- [A restarted node sent rows in no order, on an outdated balance](bugs/restart-orders-rows-by-old-balance.md): fixed.
- [An honest archive's times were marked as disputed](bugs/restarted-archive-disputes-times.md): fixed.
- [Restarted node forgets retry](bugs/restarted-node-forgets-retry.md): fixed.
- [A node that was down at a token's creation refused it all day](bugs/restarted-secondary-has-no-daily-share.md): fixed.
- [A restarted signer ignored the nominators](bugs/restarted-signer-ignores-nominators.md): fixed.
- [A new payment key made earlier backups lose their outbox](bugs/restore-after-rotation-drops-outbox.md): fixed.
- [Three wrong reports of `restore`](bugs/restore-gives-wrong-reports.md): fixed.
- [One expiry had two events after a restore](bugs/restore-repeats-expiry-event.md): fixed.
- [A restored producer signed a slot twice](bugs/restored-producer-repeats-slot.md): fixed.
- [A restored tokens directory spent a daily limit twice](bugs/restored-tokens-directory-resets-daily-limit.md): fixed.
- [A restored tokens directory paid a declined payment](bugs/restored-tokens-directory-revives-approval.md): fixed.
- [The steps for a lost machine revived a revoked token](bugs/restored-tokens-directory-revives-token.md): fixed.
- [Retiring key starts recovery](bugs/retiring-key-starts-recovery.md): fixed.
- [Retries hide removed UETR](bugs/retries-hide-removed-uetr.md): fixed.
- [Release 0.2.0 and a later one retry a row under different IDs](bugs/retry-across-releases-pays-twice.md): fixed.
- [A pacs.004 returned last month's payment](bugs/return-hits-earlier-payment.md): fixed.
- [A pacs.004 returned another customer's payment](bugs/return-ignores-stated-account.md): fixed.
- [A pacs.004 searched memos without the scope](bugs/return-message-searches-memos-without-scope.md): fixed.
- [A pacs.004 returned a transfer without its OrgnlUETR](bugs/return-of-another-uetr.md): fixed.
- [After a lost memo key, a repeated pacs.004 returned a later payment](bugs/return-repeats-after-lost-memo-key.md): fixed.
- [A return that 0.2.0 paid was paid again after the upgrade](bugs/return-repeats-after-upgrade.md): fixed.
- [The new attempt of an expired return stopped the node for good](bugs/return-retry-panics-node.md): fixed.
- [A return with the debtor's own ClrSysRef was refused](bugs/return-with-debtor-clearing-reference.md): fixed.
- [A pacs.004 without a RtrId paid again under a new MsgId](bugs/return-without-id-pays-twice.md): fixed.
- [Return without scope hides missing original](bugs/return-without-scope-hides-missing-original.md): fixed.
- [A node accepted more returns than the entry quota admits](bugs/returns-overrun-entry-quota.md): fixed.
- [A later use of an ID hid its payment](bugs/reused-id-hides-paid-transfer.md): fixed.
- [Reused message ID reports earlier return](bugs/reused-message-id-reports-earlier-return.md): the change that caused it is undone.
- [Reversed timeout shows wrong memo](bugs/reversed-timeout-shows-wrong-memo.md): fixed.
- [A late revocation of version 2 ended a newer token](bugs/revocation-across-activation-ends-new-token.md): fixed.
- [A node without a payment key could not revoke a token](bugs/revocation-as-ordered-rows.md): fixed.
- [A node that had lost its disk reported a revocation without its ledger entry](bugs/revocation-at-wiped-node-skips-ledger.md): fixed.
- [A revocation succeeded while a token with that name kept paying](bugs/revocation-misses-recreated-token.md): fixed.
- [With a permanent gap, every revocation got 503](bugs/revocation-never-succeeds-with-gap.md): fixed.
- [Ending a thief's payments kept the member from paying](bugs/revocation-uses-up-byte-quota.md): fixed.
- [A revoked payment key made an unsent ID final](bugs/revoked-key-consumes-ids.md): fixed.
- [A revoked token paid at a secondary that returned through a snapshot](bugs/revoked-token-pays-after-snapshot.md): fixed.
- [A restart within the process discarded a failed fsync](bugs/role-change-ignores-failed-fsync.md): fixed.
- [A rollback left a watermark that discredited the next vote log](bugs/rollback-leaves-stale-watermark.md): fixed.
- [Routine updates blocked a failover and the removal of a compromised node](bugs/rotations-block-failover-and-removal.md): fixed.
- [A row above the header was skipped](bugs/row-above-header-skipped.md): fixed.
- [Arbitrary rows were rejected at the limit of open reservations](bugs/row-order-at-reservation-limit.md): fixed.
- [The runbook's configuration did not start under the packaged unit](bugs/runbook-configuration-fails-under-unit.md): fixed.
- [A compromised secondary planted a token that could never be revoked](bugs/secondary-plants-irrevocable-root-token.md): fixed.
- [Secondary recalls earlier payment](bugs/secondary-recalls-earlier-payment.md): fixed.
- [`update --secondary` published keys that the running secondary had not loaded](bugs/secondary-rotation-skips-key-check.md): fixed.
- [The Node.js example ignored fields](bugs/send-batch-ignores-fields.md): fixed.
- [`send-batch.js` kept an empty batch after a failed write](bugs/send-batch-keeps-empty-batch.md): fixed.
- [Large ordered requests were sent up to seven times](bugs/sequence-resends.md): fixed.
- [Short slots never resume](bugs/short-slots-never-resume.md): fixed.
- [The list of signed offers was empty while one could debit the member](bugs/signed-offers-vanish.md): fixed.
- [The simulator gave requests a lane that the transport does not](bugs/simulator-favors-requests.md): fixed.
- [Simulator tests run version 1](bugs/simulator-tests-run-version-1.md): fixed.
- [Slow consumer loses memos](bugs/slow-consumer-loses-memos.md): fixed.
- [A slow reader of the node's log delayed every submission](bugs/slow-log-reader-delays-submissions.md): fixed.
- [Small member gets no alert](bugs/small-member-gets-no-alert.md): fixed.
- [A cooperative of four could not admit a successor](bugs/smallest-cooperative-cannot-replace-member.md): fixed.
- [The only holder of a gap shifted the times of its entries](bugs/sole-holder-shifts-times.md): fixed.
- [A split's backlog drained on a timer](bugs/split-backlog-drains-slowly.md): fixed.
- [A proxy's body limit reordered a file](bugs/split-request-reorders-file.md): fixed.
- [A token limited to 10 USD paid 900,000 USD under the ID of its expired transfer](bugs/stale-marker-skips-token-limits.md): fixed.
- [Two commands did not say that their node was cut off](bugs/stale-node-commands-give-no-warning.md): fixed.
- [A rerun at a stale node paid an expired row](bugs/stale-node-pays-expired-row.md): fixed.
- [A cut-off node refused a valid pacs.004 for good](bugs/stale-node-refuses-valid-return.md): fixed.
- [A cut-off node reported a paid transaction as rejected](bugs/stale-node-reports-paid-row-rejected.md): fixed.
- [A revocation at a node that had missed the activation had no effect](bugs/stale-node-revocation-is-ignored.md): fixed.
- [An old proposal reverted a later key or quota weight](bugs/stale-proposal-reverts-keys-and-weight.md): fixed.
- [Stall ends failover stream](bugs/stall-ends-failover-stream.md): fixed.
- [Stall lists rejection behind tombstone](bugs/stall-lists-rejection-behind-tombstone.md): fixed.
- [A stall reversed every tentative event every 3 s](bugs/stall-repeats-reversals.md): fixed.
- [The start blocked for minutes on old outbox records](bugs/start-hangs-after-state-is-moved-out.md): fixed.
- [Statement before gap is refused](bugs/statement-before-gap-is-refused.md): fixed.
- [A camt.053 dropped valid parties](bugs/statement-drops-valid-parties.md): fixed.
- [Statement starts beyond checkpoint](bugs/statement-starts-beyond-checkpoint.md): fixed.
- [Stream skips secondary node](bugs/stream-skips-secondary-node.md): fixed.
- [A stream left a healthy failover node for a silent one](bugs/stream-stalls-at-unreachable-failover-node.md): fixed.
- [Superseded rejection returns after pruning](bugs/superseded-rejection-returns-after-pruning.md): fixed.
- [Alternating elements in SplmtryData were unreadable](bugs/supplementary-data-refused.md): fixed.
- [A suspended member's attempt at another node got no marker](bugs/suspended-relayed-attempt-stays-pending.md): fixed.
- [Syncing node denies valid token](bugs/syncing-node-denies-valid-token.md): fixed.
- [Tentative decision gets 500](bugs/tentative-decision-gets-500.md): fixed.
- [A message's times changed at midnight](bugs/time-of-day-moves-at-midnight.md): fixed.
- [An earlier revocation ended a token that a cut-off node created](bugs/token-created-at-stale-node-is-revoked.md): fixed.
- [An old revocation ended a new token](bugs/token-created-while-syncing-is-revoked.md): fixed.
- [Malformed HTTP/2 requests with a token took gigabytes](bugs/token-malformed-http2-exhausts-memory.md): fixed.
- [A copy of the tokens from just after the upgrade was not recognized](bugs/tokens-copy-after-upgrade-is-trusted.md): fixed.
- [Tombstone hides unpaid payment](bugs/tombstone-hides-unpaid-payment.md): fixed.
- [A transfer that release 0.1.0 pruned could not be returned](bugs/transfer-pruned-by-0-1-0-cannot-be-returned.md): fixed.
- [Transfer reports refusal for accepted payment](bugs/transfer-reports-refusal-for-accepted-payment.md): fixed.
- [Transition response exhausts memory](bugs/transition-response-exhausts-memory.md): fixed.
- [Truncated statement exits zero](bugs/truncated-statement-exits-zero.md): fixed.
- [Two key replacements in a row stopped a ledger of version 3](bugs/two-key-replacements-stop-ledger.md): fixed.
- [A row that lacked funds could be retried under two IDs](bugs/two-retry-paths-pay-twice.md): fixed.
- [16 connections without a token kept /metrics at 429](bugs/unread-documents-block-metrics.md): fixed.
- [Unread HTTP/2 responses took gigabytes without a token](bugs/unread-http2-responses-exhaust-memory.md): fixed.
- [A transaction that was reported `RJCT` was paid without a retry](bugs/unsent-rejection-is-paid-without-retry.md): fixed.
- [An unsent return was reported as consumed](bugs/unsent-return-reported-consumed.md): fixed.
- [An upgrade and a backfill hid confirmed entries](bugs/upgrade-and-backfill-lose-entries.md): fixed.
- [The upgrade voided the decisions on payments with a label](bugs/upgrade-forgets-labeled-approval.md): fixed.
- [`receipt verify --expect` accepted a recall as a payment](bugs/verify-example-accepts-recall.md): fixed.
- [`governance vote` could report a withdrawn proposal as enacted](bugs/vote-reports-withdrawn-proposal-enacted.md): fixed.
- [Wait timeout starts failover](bugs/wait-timeout-starts-failover.md): fixed.
- [A revoked token received the memo of a later transfer](bugs/waiting-lookup-outlives-revocation.md): fixed.
- [A node that began with a wrong clock paid beyond a daily limit](bugs/wrong-clock-breaks-daily-limit.md): fixed.
- [Wrong clock returns earlier payment](bugs/wrong-clock-returns-earlier-payment.md): fixed.
- [The amount 025,000 paid 25.00](bugs/zero-padded-amount-divided-by-1000.md): fixed.
- [A protobuf upload that broke off behind HAProxy paid the rows that had arrived](bugs/aborted-protobuf-upload-pays-part.md): fixed.
- [A payment had no log record after a blocked reader and a crash](bugs/access-log-loses-payment-records.md): fixed.
- [After a restart, rows overtook the signed batch that they followed](bugs/after-signed-batch-lost-at-restart.md): fixed.
- [Behind a body limit, later rows took the funds of a row that awaited approval](bugs/approval-order-breaks-behind-proxy.md): fixed.
- [Archive files of an abandoned ledger were served as final](bugs/archive-copy-serves-abandoned-entries.md): fixed.
- [A signer whose vote log hung was reported as voting](bugs/blocked-vote-log-counts-as-voting.md): fixed.
- [Buffered batches freeze restarted node](bugs/buffered-batches-freeze-restarted-node.md): fixed.
- [A bulk call kept an item's old refusal after its repeat had stored the item](bugs/bulk-keeps-refusal-of-paid-item.md): fixed.
- [A cancellation let pending rows pay, and exited with 0](bugs/cancel-exits-zero-after-payment.md): fixed.
- [A cancellation without a wait exited with 0 before the payment](bugs/cancel-without-wait-exits-zero.md): fixed.
- [A listing had a row for a cancelled ID](bugs/cancelled-id-is-listed.md): fixed.
- [The console showed a cancelled ID as final](bugs/cancelled-id-reads-final.md): fixed.
- [A cancellation that held an expiry marker had two outcomes](bugs/cancelled-marker-has-two-outcomes.md): fixed.
- [A cancelled payment still awaited its approval](bugs/cancelled-payment-awaits-approval.md): fixed.
- [A cancelled transfer was listed against the description](bugs/cancelled-transfer-is-listed.md): fixed.
- [A vote could lower a cap below the outstanding amount](bugs/cap-below-outstanding-amount.md): fixed.
- [With packet loss, a region that was cut off caught up slowly or never](bugs/catch-up-ignores-datagrams.md): fixed.
- [After a pause or a partition, catch-up waited 2 s at each missed epoch](bugs/catch-up-waits-at-each-epoch.md): fixed.
- [Signers that restarted in a partition followed a later clock step](bugs/clock-step-in-partition-jumps-ledger-time.md): fixed.
- [A lagging signer could not reach the last entries at a closing](bugs/closing-strands-lagging-member.md): fixed.
- [A control sum admitted a cut last row](bugs/control-sum-admits-cut-row.md): fixed.
- [A copy from before the first vote passed as the original](bugs/copy-without-votes-forks-ledger.md): fixed.
- [A token signed beyond its daily limit after a lost disk and an overwritten tokens directory](bugs/daily-limit-spent-twice-after-overwrite.md): fixed.
- [A datagram session kept the address of its first look-up](bugs/datagrams-keep-outdated-address.md): fixed.
- [Later rows overtook a row with a dated ID](bugs/dated-row-is-overtaken.md): fixed.
- [A secondary's console showed its dead primary as healthy](bugs/dead-primary-looks-healthy.md): fixed.
- [A deadline followed the time zone of the command's machine](bugs/deadline-follows-machine-time-zone.md): fixed.
- [Acceptances waited behind payments that were over the quota](bugs/decisions-wait-in-shared-sequence.md): fixed.
- [A late decline hid a signed counter leg from its approver's revocation](bugs/decline-hides-approved-counter-leg.md): fixed.
- [A decline succeeded although its payment was final](bugs/decline-succeeds-for-paid-transfer.md): fixed.
- [The console showed a recall as if money had moved](bugs/declined-recall-looks-paid.md): fixed.
- [Two defects passed the check of a file](bugs/defective-file-is-sent-in-part.md): fixed.
- [Destroying the old private key stopped the signer service](bugs/destroyed-old-key-stops-signer.md): fixed.
- [A CSV file with CR CR LF was refused](bugs/doubled-carriage-return-is-refused.md): fixed.
- [An earlier command paid a file of version 3 again](bugs/earlier-command-pays-version-3-file.md): fixed.
- [A repeat with an earlier `settle_by` was acknowledged](bugs/earlier-settle-by-is-ignored.md): fixed.
- [Producers with empty blocks held every block at the base limit](bugs/empty-blocks-prevent-growth.md): fixed.
- [A node with an empty disk served the opening balance after 30 s without peers](bugs/empty-node-answers-after-stall-timeout.md): fixed.
- [The flag that a recurring file needs let its rerun pay twice](bugs/equal-payments-flag-disables-all-checks.md): fixed.
- [Equivocators block preferences](bugs/equivocators-block-preferences.md): fixed.
- [One expired governance action made every later audit fail](bugs/expired-governance-action-breaks-audit.md): fixed.
- [Through a failover node, a reservation's event had its later refusal's `retry_id`](bugs/failover-event-shows-later-outcome.md): fixed.
- [A failover node passed off its own cancellation as the rejection of a paid batch](bugs/failover-node-forges-rejection.md): fixed.
- [With two failover nodes, a quiet member's stream never reached its next event](bugs/failover-stream-restarts-its-scan.md): fixed.
- [One member's false claim hid lost entries](bugs/false-claim-hides-unavailable-entries.md): fixed.
- [A failover node lengthened its own turns with events that did not exist](bugs/false-events-lengthen-failover-turns.md): fixed.
- [False queue delays refuse payments](bugs/false-queue-delays-refuse-payments.md): fixed.
- [False quota notices refuse payments](bugs/false-quota-notices-refuse-payments.md): fixed.
- [Three members without a role limited every signer's uplink to 8 Mbit/s](bugs/false-train-timings-throttle-uplinks.md): fixed.
- [A paid file that was exported with new IDs paid twice](bugs/file-with-new-ids-pays-twice.md): fixed.
- [`restore --fill-gaps` imported entries that the ledger did not have](bugs/fill-gaps-imports-abandoned-entries.md): fixed.
- [A new client read credits without memos, although its member's other node had them](bugs/first-stream-loses-memos.md): fixed.
- [A restored tokens directory hides an approval from its approver's revocation](bugs/forgotten-approval-pays.md): fixed.
- [A revocation missed a descendant that a restored tokens directory lacked](bugs/forgotten-descendant-pays.md): fixed.
- [A subscriber with a full disk could not start to delete its archive](bugs/full-disk-cannot-delete-surplus-archive.md): fixed.
- [A keeper with a full disk could not start](bugs/full-disk-node-cannot-start.md): fixed.
- [A proxy's 504 became a permanent refusal of a transfer that paid](bugs/gateway-error-is-final-refusal.md): fixed.
- [Hidden blocks stall finality](bugs/hidden-blocks-stall-finality.md): fixed.
- [A vote log from before the first start was only flagged as a copy](bugs/image-before-first-start-skips-recovery.md): fixed.
- [Incoming memos stall finality](bugs/incoming-memos-stall-finality.md): fixed.
- [An intermediate certificate expired without a warning](bugs/intermediate-certificate-expires-unwarned.md): fixed.
- [Small bulk requests with invalid items exhausted a node's memory](bugs/invalid-bulk-items-exhaust-memory.md): fixed.
- [A revocation at a node without a payment key succeeded without a fence](bugs/keyless-node-revocation-has-no-fence.md): fixed.
- [`/v1/transfers/known` served memos without the lease, and logged `reads_memos=false`](bugs/known-ids-memos-skip-log-and-lease.md): fixed.
- [The list of known IDs refused clients in other languages](bugs/known-ids-refuse-other-clients.md): fixed.
- [A cancellation at a lagging node hid a paid retry](bugs/lagging-cancellation-hides-paid-retry.md): fixed.
- [A ledger page got a permanent 410 while its keepers lagged](bugs/lagging-keepers-cause-permanent-410.md): fixed.
- [A node that had not seen the new payment key revoked without a fence](bugs/lagging-node-revokes-without-fence.md): fixed.
- [An outbox behind its store reported an overload](bugs/lagging-outbox-reports-false-overload.md): fixed.
- [1,060 large entries of one member made the export fail forever](bugs/large-payloads-block-audit-export.md): fixed.
- [One late checkpoint at the secondary ended the primary's readiness hold](bugs/late-checkpoint-ends-readiness-hold.md): fixed.
- [A node with a late clock marked an old checkpoint as current](bugs/late-clock-marks-old-checkpoint-current.md): fixed.
- [Ten members kept a wiped node from recovering its history](bugs/member-requests-starve-backfill.md): fixed.
- [A memo changed the result of the manual's reconciliation](bugs/memo-changes-documented-reconciliation.md): fixed.
- [Bulk repeats of final transfers got 429](bugs/merged-repeats-are-refused-in-overload.md): fixed.
- [A poll paid a transaction whose retry was cancelled](bugs/message-retries-cancelled-retry.md): fixed.
- [The message route missed a retried original without read_memos](bugs/message-route-misses-retried-original.md): fixed.
- [A node that missed a third node admitted too large a share](bugs/missed-third-node-raises-daily-limit.md): fixed.
- [A removed member's transfer expired without an event](bugs/missing-expiry-events.md): fixed.
- [A node without the newest memo key responded with 503 for rows that it paid](bugs/missing-memo-key-refuses-paid-rows.md): fixed.
- [An outage of the module during the login was taken for a wrong PIN](bugs/module-outage-at-login-stops-signer.md): fixed.
- [A first secondary ended the refunds of earlier payments](bugs/new-secondary-ends-limit-refunds.md): fixed.
- [A secondary without tokens does not end a revoked token's descendants](bugs/new-secondary-misses-descendant.md): fixed.
- [A subscriber that became a signer deleted unconfirmed entries](bugs/new-signer-prunes-unconfirmed-entries.md): fixed.
- [`after` with the nil UUID was ignored](bugs/nil-after-drops-order.md): fixed.
- [A note could have the nil UUID](bugs/note-accepts-nil-id.md): fixed.
- [Old block limit splits mixed network](bugs/old-block-limit-splits-mixed-network.md): fixed.
- [The command of 0.3.0 reported a paid row as rejected](bugs/old-command-misreports-retried-row.md): fixed.
- [After a return to an old disk image, the list of signed offers looked complete](bugs/old-image-hides-signed-offer.md): fixed.
- [The console gave an old row the time of the click](bugs/old-row-gets-new-time.md): fixed.
- [After an older tokens directory was put back, a revocation missed the newer token of that name](bugs/older-tokens-directory-weakens-fence.md): fixed.
- [One start without the vote log erased the watermark](bugs/one-start-erases-vote-watermark.md): fixed.
- [One token took the whole memory budget](bugs/one-token-takes-memory-budget.md): fixed.
- [Ordered transfers forgot their doubt when a request was split](bugs/ordered-split-forgets-doubt.md): fixed.
- [An outdated proof store emptied the statements of closed periods](bugs/outdated-proof-store-empties-statements.md): fixed.
- [The status asked for a vote that the node refuses](bugs/outdated-proposal-wants-vote.md): fixed.
- [A restore with `cp -a` over the tokens directory passed as the original](bugs/overwritten-directories-fork-ledger.md): fixed.
- [The posting table left an accepted transfer between own accounts in suspense](bugs/own-reservation-never-clears-suspense.md): fixed.
- [A streamed response broke at a decision whose transfer was in a gap](bugs/page-with-memo-in-gap-aborts.md): fixed.
- [With a short duplicate window, a paid ID got a second entry](bugs/paid-id-expires-with-short-window.md): fixed.
- [The console showed a payment as rejected although its retry had paid](bugs/paid-retry-reads-rejected.md): fixed.
- [A party that had skipped a part of the ledger could not return its memos](bugs/party-with-outage-cannot-return-memos.md): fixed.
- [The repeat of a pending acceptance got 422](bugs/pending-acceptance-repeat-is-refused.md): fixed.
- [The pending listing omitted a tentative transfer](bugs/pending-listing-omits-tentative.md): fixed.
- [A return with NOTPROVIDED paid again at a node of 0.4.0](bugs/placeholder-return-pays-twice-at-old-node.md): fixed.
- [`/v1/positions` refused a later `from` permanently](bugs/positions-refuse-from-permanently.md): fixed.
- [An ID that was dated ahead paid in the hour after the activation](bugs/premature-id-pays-at-activation.md): fixed.
- [A client with a secondary node stayed on a dead connection](bugs/probe-hides-dead-connection.md): fixed.
- [Every probe failed with a zero `http.Transport` behind a proxy](bugs/probes-fail-with-plain-transport.md): fixed.
- [Signers that replaced their machines discarded the only whole copies](bugs/promotions-discard-unarchived-entries.md): fixed.
- [No step verified an old receipt after pruning and a key rotation](bugs/pruned-receipt-fails-trusted-checkpoint.md): fixed.
- [The Go client read from before what it had seen](bugs/reads-go-backward-after-failover.md): fixed.
- [The receipt of a transfer that was reserved before a gap got 410](bugs/receipt-across-backfilled-gap-is-gone.md): fixed.
- [Reconnects queue unbounded frames](bugs/reconnects-queue-unbounded-frames.md): fixed.
- [An unpaid row was refused because another row took its ordinal](bugs/refusal-blocks-unpaid-row.md): fixed.
- [An operation that version 3 refused expired at the activation](bugs/refused-batch-row-expires-at-activation.md): fixed.
- [Refused counter legs made a healthy external signer count as unavailable](bugs/refused-counter-legs-disable-signer.md): fixed.
- [A refused ID was consumed when its batch was relayed](bugs/refused-id-expires-after-relay.md): fixed.
- [A row that was refused retryably did not hold back the later ones](bugs/refused-row-is-overtaken.md): fixed.
- [One rejected operation blocked another member's stream at every failover node](bugs/rejected-entry-blocks-failover-stream.md): fixed.
- [Timeouts and refusals were in no metric](bugs/rejected-reservations-raise-no-alert.md): fixed.
- [The client of 0.3.0 reported an expired transfer as pending again](bugs/released-client-reverses-expiry.md): fixed.
- [A copy that release 0.4.0 initialized passes as the original](bugs/released-copy-without-votes-forks-ledger.md): fixed.
- [The retry of a row of version 3 refused its file's equal row](bugs/released-file-blocks-own-equal-row.md): fixed.
- [A file that 0.4.0 had paid got another memo](bugs/released-file-memo-changes.md): fixed.
- [A memo with lone carriage returns differed from that of 0.4.0](bugs/released-memo-with-carriage-returns-pays-twice.md): fixed.
- [A member that was removed while down never learned its last outcomes](bugs/removed-member-cannot-read-archived-entries.md): fixed.
- [A removed member's node could not revoke tokens after a restart](bugs/removed-member-cannot-revoke.md): fixed.
- [A removed member got no report of a file with a reserved row](bugs/removed-member-gets-no-report.md): fixed.
- [A removed node of release 0.4.0 reported a paid transfer as expired](bugs/removed-node-of-release-4-denies-payment.md): fixed.
- [A removed secondary halved a daily limit days later](bugs/removed-secondary-keeps-share-days-later.md): fixed.
- [A bulk item with many empty charges exhausted a node's memory](bugs/repeated-field-exhausts-memory.md): fixed.
- [A returning signer could not catch up from promoted secondaries](bugs/replaced-primaries-strand-returning-signer.md): fixed.
- [A replayed cutoff dropped later transfers](bugs/replayed-cutoff-drops-transfer.md): fixed.
- [A member that filled its own uplink resent until almost nothing became final](bugs/resends-collapse-full-uplink.md): fixed.
- [A restarted subscriber claimed entries whose memos it lacked](bugs/restarted-keeper-claims-missing-memos.md): fixed.
- [A restore gave paid transfers a second entry](bugs/restore-expires-paid-transfer.md): fixed.
- [A backup lost its outbox after a rotation of the payment key](bugs/restore-sets-outbox-aside.md): fixed.
- [After a split on long paths, all nodes refused payments for 19 s more](bugs/resumption-waits-for-tcp.md): fixed.
- [A retried return without a RtrId paid again with one](bugs/retried-return-pays-twice.md): fixed.
- [A retry link made the console's next look-up fail](bugs/retry-link-breaks-lookup.md): fixed.
- [The retry of rows that had passed the check was refused](bugs/retry-of-separate-rows-is-refused.md): fixed.
- [A late retry of a row with an ID paid what another file had paid](bugs/retry-of-stated-id-pays-twice.md): fixed.
- [A retry paid an export that the command of 0.4.0 had sent](bugs/retry-pays-export-of-old-command.md): fixed.
- [A RtrId of NOTPROVIDED counted as an ID](bugs/return-id-not-provided.md): fixed.
- [A return was ambiguous although its original amount selected one transfer](bugs/return-ignores-original-amount.md): fixed.
- [A node that was catching up hid its use of an approval](bugs/returning-node-hides-used-approval.md): fixed.
- [One signer without snapshots kept a returning quorum stalled](bugs/returning-signer-refuses-snapshot.md): fixed.
- [An approval by a stolen token outlasted that token's revocation](bugs/revoked-approver-approval-pays.md): fixed.
- [A revoked payment key hid a file's outcomes](bugs/revoked-key-hides-file-outcomes.md): fixed.
- [After a lost machine, a revoked token created a valid one](bugs/revoked-token-creates-token-at-empty-node.md): fixed.
- [A revoked token read at a cut-off node without a time limit](bugs/revoked-token-reads-at-cut-off-node.md): fixed.
- [A revoked token revoked the member's tokens through a node that was behind](bugs/revoked-token-revokes-tokens.md): fixed.
- [A row was overtaken after a loss of the state](bugs/rows-reordered-after-state-loss.md): fixed.
- [A search listed an expiry before its paid retry](bugs/search-lists-expiry-before-paid-retry.md): fixed.
- [`init` on a ledger that had run created an intact vote log](bugs/second-init-looks-intact.md): fixed.
- [A second upgrade refunded a token's unpaid payments again](bugs/second-upgrade-refunds-daily-limit.md): fixed.
- [`update --secondary` published keys that the secondary had not loaded](bugs/secondary-rotation-locks-node-out.md): fixed.
- [A separate payment hid an earlier one of the same reference](bugs/separate-payment-hides-repeated-reference.md): fixed.
- [An empty node took a snapshot of a short ledger](bugs/short-ledger-is-not-replayed.md): fixed.
- [With the minimum `stall_timeout`, a healthy idle network refused transfers](bugs/short-stall-timeout-refuses-idle-payments.md): fixed.
- [A row that a shorter file had dropped paid again](bugs/shortened-file-pays-retried-row.md): fixed.
- [Signers start nominations apart](bugs/signers-start-nominations-apart.md): fixed.
- [A failover node that sent only a header held a batch for 36 s](bugs/slow-failover-body-delays-batch.md): fixed.
- [A failover node that delayed its receipts kept a stream beyond its turn](bugs/slow-receipts-hold-failover-stream.md): fixed.
- [One slow member stopped the downloads of its region](bugs/slow-source-stops-archive-download.md): fixed.
- [Small lists without a length used up a token's memory budget](bugs/small-lists-without-length-refused.md): fixed.
- [Below an MTU of 1,231 bytes, the kernel refused every segmented write](bugs/small-mtu-drops-segmented-datagrams.md): fixed.
- [A cut-off node blamed the signers](bugs/status-blames-signers-for-missing-producers.md): fixed.
- [The status omitted the archive until the first poll](bugs/status-omits-archive-before-first-poll.md): fixed.
- [Where `statx` failed, file copies passed as originals](bugs/statx-error-disables-copy-detection.md): fixed.
- [A token that may pay 1 USD ended any payment](bugs/submit-token-cancels-any-payment.md): fixed.
- [A successor's payments file lacked cancelled rows](bugs/successor-misses-cancelled-row-content.md): fixed.
- [A successor paid an ID that had expired before version 4](bugs/successor-pays-expired-id.md): fixed.
- [A successor credited closed and screened accounts at once](bugs/successor-reopens-closed-accounts.md): fixed.
- [A repeated pacs.004 returned another payment on a successor](bugs/successor-repeats-return.md): fixed.
- [A suspended member could not follow the runbook for a stolen administration key](bugs/suspended-member-cannot-follow-runbook.md): fixed.
- [A member history that lost its backfilled end looked complete](bugs/truncated-history-hides-backfilled-entries.md): fixed.
- [Two rows were reported final for one payment](bugs/two-rows-share-one-payment.md): fixed.
- [With 8 failover nodes, a batch with undated IDs failed without one request](bugs/undated-batch-skips-own-node.md): fixed.
- [Unmerged blocks censor payment](bugs/unmerged-blocks-censor-payment.md): fixed.
- [A keeper claimed a file that it could not open, and exited](bugs/unreadable-archive-file-stops-keeper.md): fixed.
- [A node kept the rate of a slow uplink for three minutes](bugs/uplink-limit-outlasts-slow-link.md): fixed.
- [A carriage return in the first line changed paid memos](bugs/carriage-return-in-first-line-pays-twice.md): fixed.
- [network-change-is-slow](bugs/network-change-is-slow.md): fixed.
- [After a failover, `after` overtook the rows before a final row](bugs/after-final-row-loses-order.md): fixed.
- [The scope that a limited token needed for decisions also approved payments](bugs/approve-scope-grants-approvals.md): fixed.
- [Datagram acknowledgments kept a dead TCP connection open](bugs/datagrams-hide-dead-tcp-connection.md): fixed.
- [After 10,000 tokens, a member could never create another](bugs/expired-tokens-block-token-creation.md): fixed.
- [A faulty node without a role had an old ID paid again](bugs/faulty-node-pays-old-id-again.md): fixed.
- [One member's rows can evict another's fingerprints](bugs/fingerprint-eviction-rejects-rows.md): fixed.
- [A former issuer's money cannot be redeemed](bugs/former-issuer-money-is-unredeemable.md): fixed.
- [With half of the producers down, transfers of 2 KB waited ever longer, and none was refused](bugs/half-of-producers-down-collapses.md): fixed.
- [With twice as many signers as producers, packet loss demoted honest producers](bugs/honest-producers-get-demoted.md): fixed.
  - [honest-producers-get-demoted.patch](bugs/honest-producers-get-demoted.patch): an attempt that was not adopted.
- [A node with a full disk could not start if it kept a later archive segment, but not the first](bugs/keeper-of-later-segment-cannot-start.md): fixed.
- [A rerun at a lagging node reported a paid row as new](bugs/lagging-rerun-reports-new-payment.md): fixed.
- [The signers of lost entries could never be removed](bugs/last-holder-cannot-be-removed.md): fixed.
- [A key revocation that waited at a crashed node revoked the member's next key](bugs/late-revocation-revokes-new-key.md): fixed.
- [2,000 concurrent small lists of one token got 429](bugs/many-small-lists-refused.md): fixed.
- [A node of 0.4.0 records the new command's stated IDs as derived](bugs/old-node-refuses-separate-payment.md): fixed.
- [An old proposal reverted a later suspension](bugs/old-proposal-reverts-suspension.md): fixed.
- [One token's bulk requests caused 429 for another token](bugs/one-token-takes-member-capacity.md): fixed.
- [A paid transfer had an unknown outcome although its creditor could prove it](bugs/outcome-unknown-forever.md): fixed.
- [An override by root left files that the service could not read](bugs/override-as-root-stops-node.md): fixed.
- [The ledger never resumed if the newest backup had pruned past the others](bugs/pruned-newest-backup-blocks-recovery.md): fixed.
- [A stolen token's reserved transfer paid after the token's revocation](bugs/reserved-transfer-pays-after-revocation.md): fixed.
- [A paid ID got a rejection with a retry ID](bugs/reused-id-reports-last-use.md): fixed.
- [Timeouts by `settle_by` starve all other timeouts](bugs/settle-by-timeouts-starve-policy-timeouts.md): fixed.
- [A thief used up the member's updates, and the runbook then stopped its payments](bugs/thief-uses-up-key-updates.md): fixed.
- [A token that only a stopped node knew could not be revoked](bugs/unknown-token-cannot-be-revoked.md): fixed.
- [A returning secondary hid a forgotten approval from its approver's revocation](bugs/returning-secondary-hides-forgotten-approval.md): fixed.
- [An unknown name got 503 at a healthy member that had no named token](bugs/unknown-name-gets-503-without-tokens.md): fixed.
- [An unpaired quote in a title changed a memo that 0.4.0 had paid](bugs/title-quote-changes-released-memo.md): fixed.
- [After an admission, a paid message was refused as changed, or paid again](bugs/admission-changes-paid-message.md): fixed.
- [The advised links were too slow for transfers of 2 KB](bugs/advised-links-too-slow-for-2-kb.md): fixed.
- [After a failover, `after` overtook the rows before a final row](bugs/after-final-row-loses-order.md): fixed.
- [An appended row was rejected as a duplicate of its own file's pending row](bugs/appended-equal-row-is-rejected.md): fixed.
- [An approver's revocation missed a payment whose approval had expired](bugs/approval-expiry-hides-reserved-transfer.md): fixed.
- [The scope that a limited token needed for decisions also approved payments](bugs/approve-scope-grants-approvals.md): fixed.
- [The rerun of a file failed a check that its first run had passed](bugs/approved-rows-count-as-repeated-file.md): fixed.
- [An approver's revocation succeeded while a cut-off node held its approval](bugs/approver-revocation-misses-cut-off-node.md): fixed.
- [A signer that bridges a partition could delay the resumption](bugs/bridging-signer-raises-delay-bound.md): does not show.
- [The filler of a lying third could use up the admission window](bugs/byzantine-filler-fills-admission-window.md): does not show.
- [Forced view changes could delay finality](bugs/byzantine-signer-forces-view-changes.md): does not show.
- [Repeated cancellations used up a transaction's retries](bugs/cancellation-uses-up-retries.md): fixed.
- [Readers of the clock queued at one mutex under load](bugs/clock-readers-form-a-convoy.md): fixed.
- [At a closing, a member behind the others' retention never obtained its last entries](bugs/closing-strands-member-behind-pruning.md): fixed.
- [A signer with a right clock could not join signers that had started late](bugs/corrected-clocks-leave-ledger-time-late.md): fixed.
- [After a loss of every data disk, a newer creator or approver made payments fail with FF01](bugs/creator-after-total-loss-gives-ff01.md): fixed.
- [A small paid file paid again inside a larger export](bugs/cumulative-export-pays-twice.md): fixed.
- [A lasting gap in the history stopped every refund of a daily limit](bugs/daily-limit-refund-waits-for-gap.md): fixed.
- [Datagram acknowledgments kept a dead TCP connection open](bugs/datagrams-hide-dead-tcp-connection.md): fixed.
- [Demotions of the last live producers stopped the ledger for good](bugs/demoted-producers-stall-ledger.md): fixed.
- [Release 0.4.0 ignored the watermark of this release](bugs/downgrade-ignores-vote-watermark.md): fixed.
- [After a downgrade, the watermark named the wrong vote log](bugs/downgrade-keeps-watermark-id.md): fixed.
- [Release 0.4.0 pruned unarchived entries of this release's directory](bugs/downgrade-prunes-unarchived-entries.md): fixed.
- [A token that had expired 7 days ago crashed a node of a member with a secondary](bugs/expired-token-crashes-node.md): fixed.
- [After 10,000 tokens, a member could never create another](bugs/expired-tokens-block-token-creation.md): fixed.
- [Faulty keepers alone could make the holders delete a segment](bugs/faulty-keepers-confirm-segment.md): fixed.
- [A faulty node without a role had an old ID paid again](bugs/faulty-node-pays-old-id-again.md): fixed.
- [A row whose memo was lost was paid again](bugs/file-with-lost-memo-pays-twice.md): fixed.
- [One member's rows can evict another's fingerprints](bugs/fingerprint-eviction-rejects-rows.md): fixed.
- [A forgotten descendant's reserved transfer outlasted its creator's revocation](bugs/forgotten-descendant-reservation-pays.md): fixed.
- [A return missed a payment of release 0.1.0](bugs/format-1-memo-misses-returns.md): fixed.
- [A former issuer's money cannot be redeemed](bugs/former-issuer-money-is-unredeemable.md): fixed.
- [With half of the producers down, transfers of 2 KB waited ever longer, and none was refused](bugs/half-of-producers-down-collapses.md): fixed.
- [HAProxy took a healthy node with a slow TLS handshake for down](bugs/haproxy-marks-healthy-tls-node-down.md): fixed.
- [HAProxy redispatched a refused connection to the same node](bugs/haproxy-redispatches-to-dead-node.md): fixed.
- [HAProxy resolved the nodes' names only at its start](bugs/haproxy-resolves-names-only-at-start.md): fixed.
- [A lying third on long paths took 13.3 s at 400 nodes](bugs/harsh-byzantine-exceeds-12-s.md): does not show.
- [A file that waited for an equal row gave up before that row was final](bugs/held-file-gives-up-early.md): fixed.
- [A file that waited at its second row let a concurrent export pay the first row again](bugs/held-file-lets-export-pay-first-row.md): fixed.
- [A throttled message got 503, and its valid payment was rejected at the secondary node](bugs/held-message-gets-503.md): fixed.
- [With twice as many signers as producers, packet loss demoted honest producers](bugs/honest-producers-get-demoted.md): fixed.
- [One idle connection made the signers finalize below the newest backup](bugs/idle-session-hides-newest-backup.md): fixed.
- [A node with a full disk could not start if it kept a later archive segment, but not the first](bugs/keeper-of-later-segment-cannot-start.md): fixed.
- [A keeper that relayed the samples counted toward a deletion](bugs/keeper-sample-proves-no-storage.md): fixed.
- [A key replacement of version 2 reverted a voted one](bugs/key-replacement-reverts-voted-one.md): fixed.
- [A rerun at a lagging node reported a paid row as new](bugs/lagging-rerun-reports-new-payment.md): fixed.
- [The signers of lost entries could never be removed](bugs/last-holder-cannot-be-removed.md): fixed.
- [A token from a node of release 0.4.0 outlived the revocation of its creator](bugs/late-descendant-of-old-node-pays.md): fixed.
- [A key revocation that waited at a crashed node revoked the member's next key](bugs/late-revocation-revokes-new-key.md): fixed.
- [The signers finalized below the newest backup if a governance change preceded it](bugs/later-epoch-backup-is-forked.md): fixed.
- [Seven smaller defects of messages, dry runs and the Go client](bugs/leads-on-files-and-own-nodes.md): fixed.
- [One lost memo key refused every later return by reference](bugs/lost-memo-key-blocks-returns-by-reference.md): fixed.
- [2,000 concurrent small lists of one token got 429](bugs/many-small-lists-refused.md): fixed.
- [A full duplicate window with a backlog was said to exceed 2 GiB](bugs/memory-exceeds-limit-with-full-window.md): does not show.
- [Near liars could capture every resend](bugs/near-faulty-producers-capture-resends.md): does not show.
- [network-change-is-slow](bugs/network-change-is-slow.md): fixed.
- [A new payment key left a cancellation of the administration key pending for an hour](bugs/new-key-strands-cancellation.md): fixed.
- [A node of 0.4.0 records the new command's stated IDs as derived](bugs/old-node-refuses-separate-payment.md): fixed.
- [Upgraded signers excluded every chain of the producers of release 0.4.0](bugs/old-producers-stall-upgraded-signers.md): fixed.
- [An old proposal reverted a later suspension](bugs/old-proposal-reverts-suspension.md): fixed.
- [One token's bulk requests caused 429 for another token](bugs/one-token-takes-member-capacity.md): fixed.
- [Damage to the history outside the archive stayed unnoticed](bugs/only-archive-is-scanned.md): fixed.
- [A paid transfer had an unknown outcome although its creditor could prove it](bugs/outcome-unknown-forever.md): fixed.
- [An override by root left files that the service could not read](bugs/override-as-root-stops-node.md): fixed.
- [A limited token needed the power to approve in order to recall its own old payment](bugs/own-old-payment-needs-approve.md): fixed.
- [A file's own equal row hid the payment of a row whose ID was replaced](bugs/own-row-hides-replaced-id.md): fixed.
- [A message that had paid 1,238 transactions got a refusal without doubt](bugs/partly-paid-message-is-final-refusal.md): fixed.
- [A pacs.008 of one transaction paid twice under a new UETR while it was pending](bugs/pending-message-with-new-uetr-pays-twice.md): fixed.
- [The ledger never resumed if the newest backup had pruned past the others](bugs/pruned-newest-backup-blocks-recovery.md): fixed.
- [A receipt gained an amount when its currency was added](bugs/receipt-amount-changes-with-currency.md): fixed.
- [A row was reported as refused, and paid later](bugs/refused-row-may-still-pay.md): fixed.
- [One equal row refused another client's whole bulk request](bugs/released-command-check-is-heuristic.md): fixed.
- [A removed member's transfer stayed `pending` after its backfill](bugs/removed-member-transfer-stays-pending.md): fixed.
- [With a current epochs file, a removed member's node refused all reads](bugs/removed-member-with-later-epochs-file.md): fixed.
- [A removed member with a secondary got 503 for every revocation, forever](bugs/removed-member-with-secondary-cannot-revoke.md): fixed.
- [The removal of a lost node let an approver's revocation succeed while its counter leg could pay](bugs/removed-node-hides-approval.md): fixed.
- [A secondary that was registered again stayed `syncing` while it held its old key](bugs/reregistered-secondary-stays-syncing.md): fixed.
- [The pacs.008 of a reserved transfer equaled that of a paid one](bugs/reserved-message-looks-paid.md): fixed.
- [A stolen token's reserved transfer paid after the token's revocation](bugs/reserved-transfer-pays-after-revocation.md): fixed.
- [A message that was resent with a new creation time could never use its approval](bugs/restamped-message-loses-approval.md): fixed.
- [The camt.053 of a retried CSV row had another UETR](bugs/retried-row-loses-uetr.md): fixed.
- [A node that had missed a change of the whole committee needed 125 s](bugs/return-after-committee-change-is-slow.md): does not show.
- [A returning secondary hid a forgotten approval from its approver's revocation](bugs/returning-secondary-hides-forgotten-approval.md): fixed.
- [A paid ID got a rejection with a retry ID](bugs/reused-id-reports-last-use.md): fixed.
- [The signers finalized below the newest backup if its member had rotated its identity key](bugs/rotated-identity-backup-is-forked.md): fixed.
- [After the signers had rotated their keys, a removed member never learned its last outcomes](bugs/rotation-strands-removed-member.md): fixed.
- [Timeouts by `settle_by` starve all other timeouts](bugs/settle-by-timeouts-starve-policy-timeouts.md): fixed.
- [The search for a snapshot hid why restored signers did not vote](bugs/snapshot-search-hides-ended-epoch.md): fixed.
- [The console of a secondary showed no payments in a stall](bugs/stalled-secondary-shows-nothing.md): intended.
- [A stream with a tentative event stayed at a node that was not current](bugs/stream-stays-at-stale-node.md): fixed.
- [A node passed memos that a running counterparty had](bugs/surviving-memo-is-dropped.md): fixed.
- [A thief used up the member's updates, and the runbook then stopped its payments](bugs/thief-uses-up-key-updates.md): fixed.
- [An unpaired quote in a title changed a memo that 0.4.0 had paid](bugs/title-quote-changes-released-memo.md): fixed.
- [After a loss of every data disk, a newer token's payments were rejected with FF01](bugs/token-after-total-loss-gets-ff01.md): fixed.
- [After a loss of every disk, the pruned entries were lost although the manual asked for no backup of them](bugs/total-loss-destroys-archived-entries.md): the manual now asks for a copy.
- [Two apparent majorities could stall finality](bugs/two-majorities-stall.md): does not show.
- [An unknown name got 503 at a healthy member that had no named token](bugs/unknown-name-gets-503-without-tokens.md): fixed.
- [A token that only a stopped node knew could not be revoked](bugs/unknown-token-cannot-be-revoked.md): fixed.
- [An altered backup without a signature was said to pass verification](bugs/unsigned-backup-hides-alterations.md): does not show.
- [A read-only start made an intact vote log look outdated](bugs/read-only-start-outdates-vote-log.md): fixed.
- [A producer that connected during a fork choice crashed the node](bugs/connecting-producer-panics-fork-choice.md): fixed.
- [A payment that became final during an upload let an export pay the file's first row again](bugs/final-equal-row-lets-export-pay-first-row.md): fixed.
- [A test's address pattern matches inside a hash](bugs/address-pattern-matches-hash.md): fixed.
- [Flooding members delay the batches of the other plain members](bugs/byzantine-members-share-cpu-class.md): fixed.
- [A cancellation at a removed member counted a reserved row as stopped](bugs/cancel-counts-undetermined-row-as-stopped.md): fixed.
- [A corrected retry paid a whole file again](bugs/corrected-retry-repeats-paid-file.md): fixed.
- [One producer's false anchors stop all timeouts](bugs/false-anchors-stop-timeouts.md): fixed.
- [A file failed at once during a short backfill](bugs/file-fails-during-backfill.md): fixed.
- [Tests that matched text inside a hash or a time](bugs/flaky-tests-random-text.md): fixed.
- [An empty limit, a repeated currency and a redemption's account were misread](bugs/inputs-taken-for-something-else.md): fixed.
- [A decline at a node without a payment key left no entry](bugs/keyless-decline-is-forgotten.md): fixed.
- [One later equal payment let a cumulative export pay an earlier file again](bugs/later-equal-payment-hides-repeated-file.md): fixed.
- [A token's limit let one row pay alone, and the export paid it again](bugs/limited-file-export-pays-first-row.md): fixed.
- [A node without an earlier memo key needed the flag that lets a rerun pay twice](bugs/lost-memo-key-needs-unbounded-flag.md): fixed.
- [A node without its `state/` panics at every start](bugs/lost-state-directory-panics-node.md): fixed.
- [A repeated token creation reported its own token as a conflict](bugs/lost-token-secret-looks-like-conflict.md): fixed.
- [One lying signer makes an empty node serve an old ledger](bugs/lying-signer-confirms-old-ledger.md): fixed.
- [A ledger with over a million policies has no successor](bugs/many-policies-prevent-successor.md): fixed.
- [Another member's node dropped the expiry tags of a cursor](bugs/other-member-drops-expiry-tags.md): fixed.
- [A valid pipelined request got 431](bugs/pipelined-request-gets-431.md): fixed.
- [A file's later rows overtook those that a suspension had refused](bugs/reinstatement-reorders-file.md): fixed.
- [The command of 0.4.0 paid a file again under new IDs](bugs/release-4-command-pays-export.md): fixed.
- [A removed member's restored node waited for attestations forever](bugs/removed-member-waits-for-attestation.md): fixed.
- [One peer's requests fill the queue of all](bugs/request-flood-fills-shared-queue.md): fixed.
- [A held file was not checked again after a lost connection](bugs/restarted-node-leaves-held-file-unknown.md): fixed.
- [A retry paid the one row that a concurrent export had paid](bugs/retry-ignores-rejected-export.md): fixed.
- [The retry of a cancelled ID passed a payment that the file's own row hid](bugs/retry-skips-hidden-equal-payment.md): fixed.
- [`revoke-payment-key` left issuances, decisions and policies pending](bugs/revocation-leaves-issuance-pending.md): fixed.
- [A retry passed a payment in the slot of its rejection](bugs/same-slot-payment-passes-retry.md): fixed.
- [A counter leg of an unknown descendant paid after a revocation had succeeded](bugs/silent-descendant-leg-pays.md): fixed.
- [A slow source of old blocks keeps a returning node from taking a snapshot](bugs/slow-history-prevents-snapshot.md): fixed.
- [A successor with the old start time pays a file again](bugs/successor-starts-before-closing.md): fixed.
- [After a lost connection, a later row took the funds of one that awaited approval](bugs/unapproved-row-in-doubt-is-overtaken.md): fixed.
- [Unrelated entries ended the search for further equal payments](bugs/unrelated-entries-exhaust-equal-search.md): fixed.
- [A node that took a snapshot cannot export a ledger that began on version 1](bugs/version-1-ledger-cannot-be-exported.md): fixed.
- [After a rotation of the memo key, an export paid the one row of its file again](bugs/memo-key-rotation-hides-export.md): fixed.
- [Separate files of one row counted as one repeated file](bugs/one-row-files-count-as-one-file.md): fixed.
- [A refusal called a reserved or corrected payment an equal, paid one](bugs/overlap-refusal-misstates-payment.md): fixed.
- [One later equal payment still hid a repeated file from the command of 0.4.0](bugs/release-4-command-pays-hidden-file.md): fixed.
- [The command of 0.4.0 could not retry a file with equal rows and one separate payment](bugs/release-4-retry-counts-own-attempts.md): fixed.
- [A backup succeeded without the archive if its directory was unreadable](bugs/backup-omits-unreadable-archive.md): fixed.
- [Cancelled payments kept a token from requesting approvals](bugs/cancelled-payments-block-approvals.md): fixed.
- [A step from no load to 8,000 large transfers per second caused refusals](bugs/cold-step-causes-refusals.md): not reproduced.
- [Large transfers, packet loss and a crashed third caused a collapse](bugs/collapse-at-5000-large-transfers.md): not reproduced.
- [A revoked token's descendant paid under the member's next payment key](bugs/descendant-pays-under-new-payment-key.md): fixed.
- [A bulk request of equal rows got no response](bugs/equal-rows-rescan-later-entries.md): fixed.
- [A descendant's counter leg paid if the revoking process had created its ancestor](bugs/new-token-descendant-leg-pays.md): fixed.
- [After a pause of its own process, the Go client left its node and lost memos](bugs/paused-client-loses-memos.md): fixed.
- [A stream that waited for a worker failed over, and lost its memos](bugs/queued-stream-loses-memos.md): fixed.
- [A replaying node never asked the only signer that had its blocks](bugs/replay-never-asks-only-holder.md): fixed.
- [The restore of an unauthenticated backup dropped its archive](bugs/restore-drops-unauthenticated-archive.md): fixed.
- [A message of returns stalled the history reads of other tokens](bugs/returns-block-history-reads.md): fixed.
- [After a rotation of the memo key, a retried file counted as two files](bugs/rotation-splits-retried-file.md): fixed.
- [After a loss of every disk, no producer made a block if the newest backup ended at a snapshot](bugs/snapshot-at-last-block-stops-producers.md): fixed.
- [The ledger never resumed if the newest backup was of a subscriber that had started from a snapshot](bugs/subscriber-backup-from-snapshot-blocks-recovery.md): fixed.
- [A node could panic while it stopped or restarted its components](bugs/timer-callback-reads-closed-store.md): fixed.
- [The promise check took a rule of version 5 for a violation](bugs/checker-rejects-revoked-acceptance.md): fixed.
- [After an admission, the repeat of a paid transfer was refused](bugs/admission-makes-repeat-conflict.md): fixed.
- [After a branch's admission, an equal transfer passed its duplicate check](bugs/duplicate-check-misses-former-creditor.md): fixed.
- [An expected-failure test built two different geneses](bugs/flaky-cursor-test.md): fixed.
- [Two HAProxy tests depended on the first health check](bugs/flaky-haproxy-tests.md): fixed.
- [A partition of the transport's tests let resets through](bugs/flaky-partition-test.md): fixed.
- [A test expected that a removed node has no connection](bugs/flaky-removal-test.md): fixed.
- [Behind HAProxy, the Go client reported a paid transfer as certainly refused](bugs/haproxy-reset-hides-stored-payment.md): fixed.
- [The repeat of a pacs.008 in local time paid a cancelled retry](bugs/local-creation-time-pays-cancelled-retry.md): fixed.
- [The only failover node could hold a stream for good](bugs/only-failover-node-holds-stream.md): fixed.
- [A proxy's page with status 200 passed for an acknowledgment](bugs/proxy-success-passes-for-revocation.md): fixed.
- [A further restart, or an unauthenticated backup, lost a memo that only a restored outbox had](bugs/restart-drops-restored-memos.md): fixed.
- [A search for equal payments at a lagging node let a file pay twice](bugs/search-at-lagging-node-pays-twice.md): fixed.

### Defects in tests

- [Reproducers that could not fail](bugs/reproducers-in-the-simulator.md): replaced by deterministic ones.
- [An outbox test that hung under load](bugs/flaky-outbox-test.md): the test waited for a batch that never came; fixed.
- [A transport test that failed once in CI](bugs/flaky-transport-test.md): a shortened timeout closed a connection; fixed.
- [Tests that failed now and then on a loaded machine](bugs/flaky-tests-under-load.md): one bug of the product, and otherwise wrong tests; fixed.
- [Flaky tests of the API, the transport and the snapshots](bugs/flaky-tests-services.md): found by repetition, suspensions and injected delays; fixed.
- [Flaky tests of the node package](bugs/flaky-tests-node.md): five wrong premises, and no wrong answer of the product; fixed.
- [Flaky tests of the commands and of real processes](bugs/flaky-tests-processes.md): a report that did not decode, an aging fake ledger, slow health checks and a date; fixed.
- [A test on real packets failed on an overloaded machine](bugs/packet-test-fails-under-load.md): isolated in CI.
