# Detached memos

**Status:** In force.

## Problem

Every node received every byte of every block, although four fifths are memos that it cannot decrypt. On the benchmark's traffic a transfer has 598 bytes, of
which execution needs 120. A member on 20 Mbit/s waited 48 s at the peak rate. An operation's hash covered the envelope directly, so no node could verify a block without all of them.

## Decision

With kind flag 32, the hash covers a descriptor: the size, the first three bytes, the SHA-256, and the creditor's key of formats 3 and 4. That is everything that execution
reads. [Signing](../../../docs/reference/signing.md#detachable-memos) has the layout.

| Question | Choice | Rejected |
|---|---|---|
| Where is the descriptor in memory? | In `Operation.Memo`, with a one-byte form. The structure does not grow, and `len(Memo) > 0` still means that there is a memo. | A second field. Each of about ten tests for an empty memo would have reported "no memo" for a missing envelope. |
| Which decoders accept descriptors? | Only those named `Filtered`, and `ReadOperation`. Every earlier path of batches and blocks refuses them without a change. | One decoder and a check at each caller. A forgotten check would let a signer vote without the memos. |
| How does the header state the core's size? | As the bytes that the core omits, behind a marker that is absent for 0. Headers of all earlier versions keep their encoding, and one filter serves them all. | A required field of version 4, which every builder of a header must know about. |
| What does a proof in a return or recall hold? | The core of the original. Any node can build it, and it is up to 2.2 KB smaller. | |
| What does a cancellation hold? | The whole attempt, as opaque bytes that are never filtered. | Its core. The envelope is in no other entry, so the member's other nodes could not show what was cancelled, or compare a rerun of a file with it. |
| Who sets the flag at a node? | The outbox, once its own final epoch has version 4. An attempt of version 3 is never changed. | The API, when it encrypts. It can see the activation before the outbox does, and approvals store its result. |
| And for an exchange? | Nobody, although the protocol permits it. Exchanges are few, and the creditor's signature fixes the form. | The creditor flags it, and the debtor tries both forms. That worked, but a signing debtor of release 0.3.0 got `invalid_signature`. |
| What do ledger pages and exports hold? | Cores. They are equal at all nodes, and `operation_hash` stays the SHA-256 of `encoded`. | What the node holds. |

## Cost

`go test -run '^$' -bench DetachedMemos ./internal/protocol`, three times, on a shared Xeon at 2.8 GHz under load: batches of 10 transfers with envelopes of 530 bytes.

| Per transfer | µs | Allocations per batch |
|---|---|---|
| Decode, unflagged | 1.31, 1.05, 1.23 | 2 |
| Decode, flagged and whole | 1.59, 1.41, 1.64 | 3 |
| Decompress and decode, filtered | 0.97, 0.88, 1.05 | 2 |
| Build and compress the core, once per block | 0.44, 0.53, 0.45 | 0 |
| Encode for one more recipient | 0.08, 0.07, 0.08 | 0 |

The added allocation keeps the envelopes' hashes, so that building the core hashes nothing again.

## The sequence buffer

The state held the bytes of each early batch, which now differ between nodes.

1. The design buffers the core, and keeps the envelopes outside the state. A restart loses those, so they need a durable copy anyway.
2. That copy exists: the batch's block. The buffer is empty at a snapshot point, and pruning keeps every later block. So the state holds only the block's hash, the
   batch's digest and its charge, which is 72 bytes instead of up to 512 KiB.
3. Reading the block at each resumption was dropped on paper. A member could spread thousands of small batches over as many blocks, and make one chain block decode them all.
   The executor therefore keeps the bytes in memory, and reads blocks only after a restart.

## The core has no limit of its own

The design limited the core to a quarter of the block's bytes, so that Byzantine producers cannot fill a small member's link. A quarter is 105 bytes per operation of a
full block, less than a transfer between two IBANs with a fingerprint and no memo. We built a limit that spares every such transfer: 256 bytes per operation, or one batch plus
128 per operation if that is more. [The patch](detached-memos-core-limit.patch) includes fair shares in the producer's queue.

| | Block limit only | With that limit |
|---|---|---|
| Cores of a Byzantine third, at 2 MiB and 5,000 operations (calculated) | 56 Mbit/s | 34 Mbit/s |
| 20,000 transfers with unflagged memos of 450 bytes (`TestLargeFileIsSpread…`, virtual time) | 1.0 s | 5.0 s, 170% resent |
| The same with 2,000 bytes | 2.4 s | 18.2 s, 221% resent |

We had assumed that only attackers send large cores. Every signing client of release 0.3.0 does. A router that knew the limit would avoid the resends, but 41 MB would still take over 7 s
(calculated). The limit would not protect a link of 20 Mbit/s either, so it is not a rule ([confirmed with subscribers](../network/subscribers.md#the-core-has-no-size-limit)). The block's byte limit bounds the core, and the header's exact size bounds decompression.

## A missing envelope

A commit, a backfill page and a restored backup are refused if they lack an envelope of the node's member. The first version checked only where the member's history is built. That follows the
write of the chain log, so a test found the refused commit durable after a restart. The check now also precedes that write.

The API responds with 410 for an own operation without its envelope. For other members' operations nothing changes, since the node has no key for them: a look-up has no memo, and an
event of a failover stream has `is_memo_unreadable`. A 410 there would end failover to most nodes.

A cancellation escaped these checks, because its attempt is opaque bytes. On a network of nine processes, a client signed one with the attempt's core. From then on its member's
event stream ended at that entry, and its listing, receipt and look-up gave 410. Such a cancellation now reads as one without an attempt, as for any bytes that do not
decode. Refusing it in the API would leave other producers as a way in. Refusing it in the decoder would decode each attempt at every node, for the same result.

The API's test fixture gives each node only its own envelopes, so its existing tests cover the readers.

## Released clients

We ran them against the API of a ledger on version 4.

| Program | Result |
|---|---|
| `transfer --memo` of releases 0.1.0, 0.2.0 and 0.3.0 | Pays, and shows the memo |
| `client.Signer` of 0.3.0: a transfer, and either side of an exchange | Pays |
| The same for a return. Acceptances, refusals and recalls share its code. | Cannot decode the proof of a flagged transfer, and signs nothing. The proof must have the transfer's hash, so no node can help. |
| `receipt verify` and `audit export` of 0.3.0 | Fail, as they do for every certificate of version 4 |
