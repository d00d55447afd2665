# Leads before release 0.5.0

Three independent testers (models) had an hour each on commit 144c8ea8, and three more tried the fixes that followed. The machine's load average was 25 to 270, so they judged little latency.
Each find has a file in [bugs](../bugs). None of the first three found a fork, a lost final entry or a double payment.

| Area | Finds | What held |
|---|---|---|
| Recorded clients | None | 13 runs with 464,629 requests: upgrades from 0.4.0, six activations, three nodes of one member, 146 losses of unsynced writes on ext4, failing disks, and real packets with up to 5% loss |
| Clients and connectors | Two wrong answers, a wrong order, a wrong refusal, two delays, and a closed stream | Files of 100,000 rows under faults, 400 tokens over TLS and HTTP/2, 240 cases of signers around the activation, and 95 saved forms of files |
| The operator's tools | Two permanent stalls after a loss of every disk, and a slow recovery that a fix had caused | 20 of 23 random runs from every release. The others were a find, a documented 410, and a run that omitted a step of the runbook. |

Six of the recorded runs reported violations. The tester judged them from the printed examples to be gaps of the checker, apart from the first two leads below, and did not check those records again.

## Seen, without a reproducer

- **A bulk request of 3,000 rows with memos of 2 KB, at a node that is no producer, took 17 s twice** at 5% loss with restarts. Beside a killed producer it took 12.5 s once in 34 requests. Producers took at most 5.2 s. The router's resends after the failure of its target are the suspect.
- `wait=final` returned `pending` early, twice, at a node that was recovering its lost state.
- For up to 7 s after a new payment key or a reinstatement, a member's lagging node gives a permanent 403 for a transfer that its other node accepts.
- A decision that reaches a second node right after `approval_required` can get 404 instead of 503.
- A file of 100,000 rows to one screening creditor had 51,000 rejected with `AB08`. `--cancel` beside a running file of that size stopped no row, and said so.
- One token's 60 statements and another's 60 listings delayed a third's reads by 5 s. The history queue has no share per token.
- After a loss of every disk, a node that is restored late from a newer backup exits with `safety check failed`. If that backup has a later epoch, it stays `syncing` and shows the abandoned transfers as `final`.
  The status once advised `accepted_snapshot` in a case that resumed by itself, and a recovery from a subscriber's backup took 60 s for a minute of ledger.
- Before a successor's start time, the status blames a new data directory. After the closing of a ledger of version 2 or 3, the old node gives 503 for a lack of funds.
- A burst of fetches from the archive can cost 10 s and return a short page. No test sends one.

## From the code

- A segment directory that is a dangling link is probably omitted from a backup without a warning.
- A node that passes `/readyz` but keeps its streams silent holds a Go client's stream for about 8 s, against 5 s. A client's pause before a stream's first heartbeat still moves the stream.
- Each epoch's end seems to cost a replay one timed-out request.
- Member names of an early ledger that differ only in case would prevent a successor. An absent member keeps its quota weight on one.

## Not tried

All nodes down beyond the duplicate window; batches that are buffered exactly at the activation; wrong clocks at a closing; a successor that 0.4.0 founded; a replay from a throttled source; a day's end for limits and approvals on real processes;
statement pages of 20 MB on slow links; a secondary that goes back to 0.4.0.

## A second series, on c18342a5

Three further independent testers (models) had up to an hour each, at load averages of 100 to 880, and judged no latency. Three more tried the fixes. Each find has a file in [bugs](../bugs).

| Area | Finds | What held |
|---|---|---|
| Recorded clients | One wrong refusal after an admission | 8 recorded runs with about 356,000 requests and 251 kills, 3 runs with 2.4 million entries and power cuts, and 7 with changes of the members. Eight runs failed on errors of the tester's harness, two of which were not repeated. |
| Clients and connectors | Four wrong answers, a wrong order, a held stream and a double charge of a limit | 5 runs with 97,889 IDs and 109 faults, also through HAProxy |
| The core and the operator's tools | One stall after a vote | 14 runs with over 400 epochs and overlapping faults, and a split of the signers for 22 minutes |
| Fixes of the client and the API | Two double payments, one regression, two incomplete fixes and a wrong refusal | 480 calls with pauses and kills; 6 streams across 8 outages |
| The fixes of those finds | One regression beside nodes of 0.4.0, and one double payment | Files, cancellations, statements and exchanges at healthy, syncing and removed nodes of three releases |
| Fixes of the recovery | One incomplete fix, and a slower start | 4 losses of every disk across a governance change; 15 states of `unconfirmed/` |

Seen, without a reproducer:

- After an admission of a branch, the command of 0.4.0 paid a new export again at a new node.
- HAProxy 2.6 did not return an HTTP/2 connection's window after a 400 that preceded the end of an upload on a slow link, so every retry stalled. An early 429 or 503 may do the same.
- `wait=final` again returned `pending` early at a recovering node.
- `statement --csv` of 10,000 entries with 2 KB memos failed on a link of 4 Mbit/s.
- `SubmitMessage` with `Wait` reported a retry that awaited approval as `RJCT`, with the first attempt's reason.
- An `XpryDtTm` at the end of the year 9999 refuses its file, and a camt.053 can have an amount of 20 digits, above the standard's 18.
- A replay on long paths waits about 2 s at some epochs' ends, and a replaying node can report `ready` while 20 to 36 s behind.
- After an override, resumption took a minute if wiped signers ran beside pruned ones. An interrupted `audit export` logs a false error.

From the code:

- With its own node down and one failover node that keeps refusing, a call never returns to a failover node that has timed out once.
- Catch-up can give up a memo that a pruned keeper still holds. One damaged record in `unconfirmed/` drops all later memos.
- A backup from between a snapshot's download and its installation may lack a proof. So may one whose snapshot ends an epoch.
- A deadline without `IntrBkSttlmDt` takes its day from a `CreDtTm` without an offset. With a clock that is ahead, a lost response can mark a row that this run paid as `already_sent`.
