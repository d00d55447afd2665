# Review of the structure of release 0.3.0

**Status:** A review of commit 4099572, partly adopted. The packages were moved, [old versions stopped running](../decisions/governance/two-live-versions.md), and [the store](../decisions/storage/state-store-parts.md), [the outbox and the API](../measurements/own-transfer-cost.md#the-outboxs-components) were split. The coordinated halt was rejected for a rolling upgrade. The line budgets are not enforced, and the journal stays in one directory.

Keep the architecture: the layers have no cycle, and the simulator runs production code. The debt is special cases inside a few large types. **Dropping old programs saves only 1,400 source lines (1.3%).**

## 1. Deletion and upgrade

A trial deletion builds, passes `go vet` and the quick tests of `lab/compatibility`, and votes and produces only on version 3. It does not port the other tests.

| Package | Removed | Net lines |
|---|---|---|
| `finality`, `voterelay` | `view_*.go`, split messages | 777 |
| `consensus`, `forkchoice` | Version 1 candidates, uncoordinated signers | 103 |
| `submission`, `outbox`, `outboxservice` | Stale batches, new version 1 markers | 116 |
| `governance`, `api`, `tools` | Competing proposals, version refusals | 124 |
| `paymentfile`, `client` | `version1.go`, `mixed_releases.go` | 122 |
| Others | Token proofs, wire version 1, simulator hooks | 164 |

Also removed: 419 test lines, and `checkpoints.pml` with 21 of 42 Spin cases.

**These stay**, with 96 of 149 version checks:
- Old rules in `protocol`, `ledger`, `governance`, `receiptbuilder`, `audit` and `statestore`; disk migrations; `format1_memo.go`; the anchor rule at `consensus/blocks.go:25`.
- Decoding of tie-break votes, old outbox records and the `minimum_lead` key.
- State that outlives an activation: version 1 markers, open proposals, and `paymentfile/content_ids.go`, without which a 0.1.0 file pays twice.

**Traps:**
- `protocoltest.NewFixture` is version 1. Moving the fixtures to version 3 fails at least 94 tests with the product unchanged, and 120 with the deletion; panics hide more. **49 are replay, encoding and receipt tests: pin their versions first**, or the old rules lose their coverage.
- 19 simulator tests fail; even `random-version-3` starts half its seeds on older versions.
- The trial drops `TestFloodsFromAByzantineSignerAreBounded` and `TestNodeThatLostItsAnnouncements…`. Port both.
- Version 3 still uses `finality.Chain` for nominations, and the wire fields `Citations` and `TieBreakEndView`.

**A stopped version 1 or 2 ledger:** start it with this commit's program, activate version 3, then upgrade. Both worked with nine processes, including a wiped node, a node left in the old epoch, export and audit. Tag this commit, and make later programs name these steps when they open such a ledger.

**Version 4: use a coordinated halt.** The halt exists: `consensus/version.go` stops execution at the activation, and the node exits once that is final. **But this commit cannot vote for it.** `governance/availability.go` requires 90% of signers and producers to advertise the version, so even `--force` gets 422.

A bridge release fixes that in two lines (`transport.go:115`, `api/governance.go:38`): it advertises 4 and executes 3. After a rolling upgrade to it and the vote, all eight running nodes exited. A build that votes only on version 4, with an incompatible handshake, finalized a transfer 2.6 s after its start. Lagging and wiped nodes joined, and the audit passed. That trial had no load and no new vote rules.

Still needed:
- Package both programs and switch at the exit, as TigerBeetle does. Advertise 4 only if its program is installed.
- Migrate no disk before the activation is final, as in Cosmos.
- Keep serving history over TCP, so that a lagging old node learns of the halt.
- Fix the deciding `governance vote`, which keeps waiting after its node exits.
- Give new parameters defaults, because the old program executes the activation.

Two live protocols would instead retain about 1,100 lines of announcements and queries, 1,900 of file searches and 1,550 of liveness heuristics, and need mixed-network tests. Either way, files paid before version 4 must stay recognizable.

## 2. Structure

Between packages, a transfer moves in one direction. Admission does not: a static trace of `Service.Submit` enters 50 files and re-enters one 76 times. It can wait for creditors before the log write, and for sibling nodes after it. In `api`, 156 of 406 file dependencies run backwards.

| Type | Methods | Files |
|---|---|---|
| `api.server` | 218 | 51 |
| `statestore.Store` | 177 | 32 |
| `outbox.Machine` | 140 | 30 |
| `node.node` | 102 | 27 |
| Pebble's `DB` | 157 | 19 |
| kaspad's `consensusStateManager` | 48 | 14 |
| etcd's `raft` | 43 | 1 |

- **Several jobs.** `api` is a socket server, an authorizer, a governance guard and a query engine. `statestore` commits, serves history and repairs gaps. `paymentfile` parses, sends and guesses payment identity.
- **Repeated decisions.** Whether an ID may pay is decided in `ledger/attempts.go`, `outbox/lifecycle.go`, `outboxservice/payment_queries.go` and `paymentfile/history.go`. `isCurrent` has three definitions: `outbox/facts.go:14`, `node/tokens.go:57`, `api/node.go:39`.
- **Constants.** 1,038 are numeric. Consensus, catch-up, routing and broadcast have 354, with 137 durations. Commonware's Simplex configuration has five durations.
- **Fourteen modes:** stride, idle, quarantine, regional reports, void reports, loss, coordination, nomination, stall, overload, pull, far behind, slow start, vote relay. Behavior changes at 25 producers and 60 signers, so small tests exercise other paths than production.
- **Copied code** is minor; the largest copies are Python.

### The first step

One commit, preserving behavior:
1. Move `platform/storage`, `platform/transport` and `server/paymentfile` directly under `internal`, and `platform/{snapshot,backfill,backup}` to `internal/recovery`. Scripted, these moves compiled in 30 s.
2. Extract `server/httpserver` from `api`: `serve`, `connections`, `handshakes`, `session`, `stream_counter`, `unread_responses`, `pacing`, `certificate`, `cpu_meter`. Those 1,070 lines need five outside identifiers.
3. Put the layers and budgets in `imports_test.go`. Extend its determinism check, which omits `forkchoice`, `slotvote` and all of `replica`.
4. Use one file per changelog entry and known issue. `CHANGELOG.md` and `README.md` changed in 93 and 86 of the last 600 commits.

| Packages | Lines | Budget |
|---|---|---|
| `protocol`, `ledger`, `governance`, `receiptbuilder` | 14,000 | 14,500 |
| `dag`, `forkchoice`, `consensus`, `finality`, `slotvote` | 9,600 | 7,000 |
| `transport`, `broadcast`, `catchup` | 6,100 | 6,000 |
| `submission`, `outbox`, `outboxservice` | 9,600 | 7,000 |
| `storage` | 12,200 | 10,500 |
| `recovery`, `node` | 7,000 | 6,500 |
| `httpserver`, `api`, `tokenstore` | 10,500 | 9,500 |
| `paymentfile`, `client`, `tools` | 17,500 | 15,000 |

The deletion does not fit that step, because of its tests. Apply it afterwards, and split the large types: `Store` into state, history and repair; `server` into submission, queries and administration.

## 3. Libraries

- Five caches (344 lines): try `hashicorp/golang-lru/v2`.
- `idindex` (1,243) and `keyindex` (688) are two LSM trees. The journal justifies avoiding Pebble; share their run files and merging.
- Two Merkle libraries and three JSON libraries overlap.
- For datagrams, measure `quic-go` under loss, or take `pion/dtls`. Write no handshake.

Mismatches, from reading; none was reproduced:

| Code | Problem |
|---|---|
| `durablefile.GetFileID` | Every `statx` error gives `""`. Two failures compare equal, which silently disables copy detection for vote logs. Block images keep birth times. |
| `tcp_state_linux.go` | `TCP_CC_INFO` is a union, so Vegas's round trip reads as BBR's. Without BBR, the restart then leaves the socket on Reno and ignores the error. |
| `congestion.go` | The 10 s and four segments are BBR internals, not a kernel interface. |
| `pebbledb.go` | Production calls a `…ForTest` scheduler. `haltingFS` promises to hide all write errors, but omits `Rename` and `Preallocate`. |
| `broadcast/coding.go` | Above 256 shards, `reedsolomon` changes its code and requires multiples of 64 bytes. Datagram-sized shards will reach that. |
| `api/stream_counter.go` | Parses HTTP/2 frames beneath `net/http`, and relies on its internal handler scheduling. |

The fsync handling in `recordlog` and `durablefile` is correct.

## 4. Names and tests

Names follow the vocabulary rule: `want`, `folder` and `patience` never occur. The defects are vague names (`facts.go`, `doubt.go`, `earlier.go`) and double meanings: `isStalled`, `contested` and `backfill` each have two. `IsVersion2` means at least 2.

Comments use pronouns where identifiers belong: “It precedes the epoch's checks, which it vouches for” (`node/tokens.go:233`). They are 10% of lines, against 30% in raft and 26% in Pebble. 3,596 lines exceed 120 columns; raft has 33.

The 1,673 quick tests pass. `api` and `clientcommands` take 43% of the package time, and `api` is mostly serial. The recorded flaky tests came from shortened real timeouts, assertions before asynchronous work, and Pebble's background deletion. Extend `synctest`, already in 45 files.

To halve CI (an estimate; its stages were not timed):
1. Run the 57 Python reproducers nightly. They take 4,547 lines, root, and the whole machine. **The 22 marked `timing` cannot fail.**
2. Drop both old release builds and the `older_version` reruns of live tests. Test the upgrade from this commit instead.
3. Run lint, Spin, packaging and the quick tests concurrently.

## 5. Documents

The 51,700 words, 45% of them in tables, list exceptions.

| Here | Model |
|---|---|
| `payment-files.md:47` reaches “16,384 placements of Greek accents”. | TigerBeetle explains retries with one rule and eight steps, in 420 words. |
| `architecture.md:116`: “While only a quorum votes and a node does not coordinate, reported signers that do not vote are therefore the first to be late”. | raft's `design.md` defines its terms, then draws three states, in 600 words. |
| `governance.md` interrupts procedures with “Before version 3…”. | Pebble keeps its format history in one table. |

Proposed pages (23,100 words):
- **Users:** README 600, getting started 800, guarantees 1,000, payments 2,500, payment files 1,500, security 1,500, audit 600.
- **Operators:** operations 2,000, runbook 1,500, governance 1,200, upgrades 600.
- **Developers:** architecture 1,500, consensus 2,500, ledger rules 2,500, storage 1,000, performance 800, development 1,000.

Generate the API, command and configuration references.

The journal has a good index, but 440 bug files bury the other 115. Use `journal/decisions/AREA/`, `measurements/`, `reviews/` and `bugs/AREA/`. Begin each decision with its choice, its packages and its status: current or superseded.
