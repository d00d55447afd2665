# Dated IDs

**Status:** In force. Protocol version 5 adds [attestations](attested-ids.md) for the other IDs.

## Problem

The ledger forgets an ID after the duplicate window, and a node that lacks older history cannot tell an old ID from a new one. Two settings let it pay anyway: the operator's
`accept_unverifiable_ids` and the client's `not_sent_before`. As a safety net, the node asked the creditor's node. Scripts showed both ways in which that failed: an old ID paid again
to another creditor (`unverifiable-id-pays-twice`), and a creditor that was down blocked a file (`down-creditor-blocks-file`). A faulty failover node could also skip every check.

## Options

Only the last was built. The size is computed, not measured.

| Option | Verdict |
|---|---|
| Every node keeps every ID | 12 GB per day at the peak rate. |
| A commitment to the used IDs | Proofs of absence need the same data. |
| Ask more nodes | Makes the loss rarer, and adds a wait to each payment. |
| The ID states its time, and execution enforces it | Chosen. It costs one comparison per operation. |

Execution gives a UUID of version 7 no position if its time is more than the maximum lifetime after the cited block. So an ID dated that long after the start of a node's index cannot
have an earlier entry. Unlike `not_sent_before`, a repeat cannot state another time.

## Details

- The Go client checks at submission, not at signing, since only then does it know the recipient. It gives another member's node only IDs from the newer half of the window, less the maximum lifetime.
  The ledger itself then discards a used one for as long as [the batch can get entries](expiry-as-outcome.md#why-a-replay-is-safe).
- Governance actions had 16 random bytes as their ID. About 1 in 7,800 of those reads as dated in the future, and would be refused. They are now UUIDs.
- Version 3 did not enforce the time. An ID that it admitted, and that got its entry more than the maximum lifetime before its stated time, is outside the argument. It paid twice in a test, so such history [now counts as unverifiable](../storage/archive-last-copies.md#history-that-every-node-of-release-030-had-pruned).
- On version 3, a node without the history refuses all IDs. That is less available than release 0.3.0, but never less safe.
- A member whose history no node or backup holds can still pay with new dated IDs. Its attempts from before the gap stay undetermined, and it can send no files.
