# Bug: delayed-node-reports-paid-id-rejected

**Found by** an independent tester (a model), testing the core, on commit b4dc4b0.

**Promise.** "Once a node has acknowledged a retry, no node of its member reports the earlier outcome" (docs/guarantees.md); D6, D11. A client can refund a paid transfer.
The known issue `unpaid-report-after-retry` covers only other members' nodes and 0.2.0. Here both nodes are the member's own, on b4dc4b0 and version 3.

**Trigger.** The data to the secondary is delayed by over about 1.5 s, as by a congested link. Nothing is lost or restarted. The primary responds `200 final` to
`POST /v1/transfers?wait=final` with `retry_of` after 1.5 s. A later look-up with `wait=final` at the secondary gives `200 rejected`, and its `/readyz` gives 200.

**Measured.** 8 of 8 IDs in each of three runs: two with 4 s, and one with `DELAY_S=1.8` (a round trip of 1.9 s, within S8). `--control`: 0 of 8. A run takes 40 s, and needs `proxied_cluster.py`.

**Cause** (read in the code). `needsDelay` (`outboxservice/unreachable_node.go`) asks whether the other node is silent *now*, not whether it confirmed *this attempt*.
`announceAttempts` times out after 1 s and marks it silent. But `recordConfirmation` clears `silent` for any confirmation, and those of `runAnnouncer`'s *earlier* messages (all with
`repeatSequence`) keep arriving every 200 ms. When the wait for finality ends, the node is no longer silent, so the 6 s delay is skipped.
The secondary errs in the same way: `contacts.hasContact` measures only the gaps between arrivals, not the age of the messages, so it skips the 5 s limit on its checkpoint.

**Suggested fix** (not built). Number the repeats in the same sequence as the writes. Clear `silent` only on the confirmation of a message that was sent at or after the last unconfirmed write,
and (if that write's own message may have been lost) only if it was a complete repeat and the write's attempts are pending or 6 s old.
For delays over 6 s the reader needs a bound too: count a node as in contact only while it confirms this node's own messages within about 5 s.

**Open.** No fix was tried. The expected-failure test is `delayed-node-reports-paid-id-rejected.py`.
