# Release review

## Problem

Defaults and caveats were written beside the code that they excuse, and `internal/node`, `internal/consensus` and
`internal/catchup` had had the least review. This is one reading of those packages, of the operating documents and of the
configuration template. It did not cover the API, governance, payment file and network documents, or most of the journal.

## The heap limit ignored the duplicate window

The collector's limit was a constant 1,200 MiB, but the runtime does not count the off-heap arrays. A day at 8,000
transfers/s needs 1.04 GB of filters, so the two could pass 2 GiB with no live data to justify it.

| Option | Result |
|---|---|
| A lower constant | Not built. Every backlog would pay for a window that most ledgers never fill. |
| 1,900 MiB minus the off-heap arrays | Not enough alone. A limit near the live heap makes the collector run continuously. |
| The same, but at least 1.5 times the live heap and at most 1,200 MiB | Chosen. Up to 700 MiB of arrays, the limit is as before. |

This does not prove 2 GiB. A run's filter stays until its last ID leaves the window, and a merge holds its inputs' filters
and its own. With runs of up to 128 Mi IDs, that is up to 1.4 GB by calculation, before 10 million accounts. A full window
with a large backlog exceeds the limit. The index has since been [run at full size](../decisions/storage/duplicate-index.md#what-it-costs).

## Two recovery steps had side effects

- Moving `blocks/` and `state/` out keeps the vote log, and the guard against slot reuse depended on that log alone. With
  a clock 6 s behind, the producer signed 14 slots again. The guard now also applies to a state without a certificate.
- A pruned node builds each snapshot's ID chunks on the previous one's. After damage to its manifests, every snapshot failed,
  and would have for a duplicate window. It now downloads an attested snapshot without installing it. The first version
  of the test passed without that, because it took the chunks of a failing attempt for a snapshot.

## The pause check missed a suspend

It used the monotonic clock, which stops while a Linux host is suspended. It now takes the larger age by that clock and the
wall clock. `CLOCK_BOOTTIME` was not chosen: it costs a system call per request, and misses a paused virtual machine whose
clock is stepped afterwards. A forward step of over 5 s now makes a node `syncing` until a checkpoint follows it. The test
forges the two readings; no host was suspended.

## Damaged ID chunks were inherited

A snapshot takes over the previous one's ID chunks unread, so a damaged one stayed for up to a day, and every joining node
dropped that peer.

| Option | Verdict |
|---|---|
| Verify all chunks for each snapshot | 12 GB every 4.4 minutes at the peak load. |
| Repair when a peer asks for the chunk | That peer has already dropped this node. |
| Rebuild the chunk from the chain log | A pruned node lacks the log. |
| Verify two chunks per second, and fetch a damaged one by its hash | Chosen. By calculation it reads 2.3 MB/s, and a pass over a full window takes 90 minutes. |

## Pruning rate

`go test ./internal/snapshot -run '^$' -bench Pruning -benchtime 1x -count 3 -cpu 2` pruned 752,000 transfers at 67,000 to
69,400 per second, pacing included, on a heavily shared machine. The peak load is 8,000.

## Faults that remain

| Fault | Why it remains |
|---|---|
| An old vote log goes unnoticed if every honest holder of its lost votes is unreachable or silent. | The signer cannot tell that from a power loss in which it must vote ([signer restart](../decisions/consensus/signer-restart.md#relayed-votes)). |

## Suspicions that the reading did not confirm

| Subject | Finding |
|---|---|
| Clock correction and slot reuse | The last produced slot only rises, and is restored from the block store. The offset is measured against the uncorrected clock, so there is no feedback. |
| Clock correction and future blocks | Deferral uses the corrected clock, so a block is accepted at most 250 ms early by the local one. |
| The index in `pollRegion` | It needs three predecessors. With fewer, no holder is due in the future, because passes never go back in time. |
| Memo format 2 | Each memo has a random key, so the zero counter is safe. Each pad depends on the commitment, so a disclosed key reveals no other. A third member learns the length and which memos share a signer. |
| The temporary devnet's token | It applies to one member of a ledger on loopback that is deleted on exit. |
| Secrets in logs | A search of the log calls for tokens, keys, seeds and memos found one public key. |

## Libraries, checked against their source

| Library | Assumption that holds |
|---|---|
| curve25519-voi | The ZIP-215 options are cofactored for single and batch checks, and a failed batch is rechecked entry by entry. They accept keys of small order, which member validation refuses. The key cache has a lock. An empty batch is reported as invalid, and the caller never passes one. |
| crypto/tls | `VerifyConnection` runs despite `InsecureSkipVerify`, and only with a certificate. It runs before the proof of the private key, so the transport attaches a peer only after the handshake. |
| net/http | `ReadTimeout` does not cancel a waiting request: HTTP/1 clears the deadline after the body, and HTTP/2 closes only the body. An HTTP/2 write deadline also resets an idle stream, and the 5 s heartbeat renews the 30 s one. |
| huma | It only routes. Its limits and timeouts are bypassed, so the decoders apply `http.MaxBytesReader`. |
