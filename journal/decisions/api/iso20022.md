# ISO 20022 over HTTP, party data and searches

**Status:** In force. [Manifests](../payments/manifests.md) and [fingerprints](../payments/fingerprints.md) now protect a repeated message.

Timings are from a shared machine of 32 cores at a load average of 50 to 170. They compare options and are no capacity figures.

## One plan for the command and the API

A bank that posts a message, gets a timeout and then runs the file must pay once, so both ways need the same IDs and look-ups.

| Option | Result |
|---|---|
| A second converter in the API | Two copies of the rules that prevent a double payment. |
| The Go client over an in-process transport | The look-ups would need `read` and `read_memos` in a token that only submits. |
| `paymentfile.Node`, implemented by the client and by the API | Chosen. Submissions pass the token's limits as a bulk request does. |

- `MsgId` as the default `reference` looked convenient, but the same message would then have other IDs under `--reference`.
- A return's ID comes from its original and `RtrId`, never from the amount, so an edited return is a conflict and no second payment.
- A pacs.002 leaves out another agent's transaction, which the command reports in its exit status. HTTP has none, so it refuses the message.
- A group status `PDNG` for "nothing was sent" would read as in flight, so it is a 422. A final recall is `RCVD`, since `ACSC` would
  read as money returned. `ACSP` for a reservation would promise a settlement, so that is `PDNG` with the reason `RESERVED`.

A message is validated whole before anything is sent, so it cannot stream. The plan of 10,000 transactions retains 5.3 bytes per byte
of XML and its report 0.5, so a request reserves 6 times its size, and 16 MiB fits the budget of large bodies.

## Party data

Raw JSON with XML names would have needed no mapping, but has no OpenAPI schema, depends on key order, and gives a repeated element two
types. `payment` is a typed object whose tags map it to `CdtTrfTxInf`. Its memo omits the header, the amount and the agents: a creation
time or a changed BIC would make a repeat differ from its first attempt. An object with every field set takes 1,079 B.

The debtor writes the memo, so a faithful pacs.008 could state 1,000.00 for a transfer of 10.00. The node compares it with the ledger. A
statement copies only validated fields, since one bad memo would otherwise make an importer reject the whole day.

## The reference index

Each entry has its ID as a key, so a `ClrSysRef` needs no probe per member, and its `EndToEndId` if it has one.

| Per entry of the member, without the index's own insertion | Time |
|---|---|
| No memo | 0.13 µs |
| 450 B of text, decrypted whole | 3.1 µs |
| The same, decrypting only the first 18 B (chosen) | 1.8 µs |
| A pacs.008 memo, reading only `EndToEndId` (chosen) | 10.7 µs |
| Decoding all of that memo, before the change below | 44 µs |

So a text memo is not free. What remains is its key derivation; only a public flag could avoid that, and it would need a new envelope format.
A response pays 12 ns to see that a memo is text. A debtor that uses a new ephemeral key per memo forces a key agreement per entry
into the creditor's commit. `BenchmarkCommitOfEphemeralMemos` gives 46 µs per entry on one core of a loaded machine, and 22 to 24 µs now
that a large commit uses four. At the default entry quota that is a tenth of a core per member, but a burst can make a small node lag.
A budget was rejected: a search would then miss the payments beyond it.

## Speed

The slowest read was the camt.053. A regular expression per JSON key took most of the time to decode a memo, and `encoding/xml`
reflected on every element. Old and new binaries, run alternately:

| | Before | After |
|---|---|---|
| Decode a memo; keys of letters skip the expression | 72, 65, 43 µs | 36, 23, 29 µs |
| A camt.053 of 20,000 entries through the Go client; also tokens instead of reflection | 2.6, 2.0, 2.4 s | 1.8, 1.3, 1.3 s |

Pages of a camt.053 would each need their own balances, and a reader of the first would take it for the period. The closing balance is the
opening balance of the empty period at the end, which costs one more read, so one document streams instead.

One run each on a devnet of 4 nodes, until final:

| | `curl` | Command |
|---|---|---|
| pacs.008 of 1 and of 20,000 transactions (10 MB) | 0.26 s, 5.0 s | 0.31 s, 7.3 s |
| Its repeat | 0.03 s, 2.8 s | |
| pacs.004 of 1 and of 2,000 returns | 0.16 s, 2.4 s | 0.45 s, 4.4 s |
| Search among 4 and 44,004 entries | 24 ms, 40 ms | 56 ms, 59 ms |
| camt.053 of 4 and 44,004 entries (62 MB) | 0.03 s, 3.0 s | 0.07 s, 2.9 s |
| Refusal of 20 MB | 0.09 s | |

Through the Go client, a search takes 0.37 ms among 1 entry and 0.48 ms among 20,000, and a pacs.008 takes 0.4 ms among either.
Returns are the remaining gap, at 1.2 to 2.2 ms each against 0.25 to 0.37 ms per transfer. They have no bulk request, so each is submitted alone, 16 at a time.
