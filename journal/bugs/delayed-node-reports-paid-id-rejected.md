# Bug: delayed-node-reports-paid-id-rejected

**Found by** an independent tester (a model), testing the core, on commit b4dc4b0.

**Promise.** "Once a node has acknowledged a retry, no node of its member reports the earlier outcome" (docs/guarantees.md); D6, D11. A client can refund a paid transfer.
The known issue `unpaid-report-after-retry` covers only other members' nodes and 0.2.0. Here both nodes are the member's own, on b4dc4b0 and version 3.

**Trigger.** The data to the secondary is delayed by over about 1.5 s, as by a congested link. Nothing is lost or restarted. The primary responds `200 final` to
`POST /v1/transfers?wait=final` with `retry_of` after 1.5 s. A later look-up with `wait=final` at the secondary gives `200 rejected`, and its `/readyz` gives 200.

**Measured.** 8 of 8 IDs in each of three runs: two with 4 s, and one with `DELAY_S=1.8` (a round trip of 1.9 s, within S8). `--control`: 0 of 8. A run takes 40 s, and needs `proxied_cluster.py`.

**Cause** (in b4dc4b0). `needsDelay` (`outboxservice/unreachable_node.go`) asks whether the other node is silent *now*, not whether it confirmed *this attempt*.
`announceAttempts` times out after 1 s and marks it silent. But `recordConfirmation` clears `silent` for any confirmation, and those of `runAnnouncer`'s *earlier* messages (all with
`repeatSequence`) keep arriving every 200 ms. When the wait for finality ends, the node is no longer silent, so the 6 s delay is skipped.
The secondary errs in the same way: `contacts.hasContact` measures only the gaps between arrivals, not the age of the messages, so it skips the 5 s limit on its checkpoint.

**Fix.** A node tracks which attempts each other node has confirmed, message by message, and skips the delay only for those. A request announces every other attempt that it would acknowledge,
also one that is final or was accepted elsewhere, until its entry is 13 s old. `silent` now only decides whether to wait for a confirmation.

The reader's contact needs two more things: a confirmation of a message that it sent within 2.5 s, which bounds the delay of the other node's announcements, and no gap in that node's sequences, which
shows a loss. An empty numbered message follows each periodic repeat for both. The writer announces an unconfirmed attempt again once it is final, and waits 3 s from then: the reader
has that announcement by then, or applies the 5 s limit until its checkpoint has the entry. The encoding is unchanged.

**Rejected.** Clearing `silent` only on a timely confirmation made a repeat wait 6 s just after a reconnection.

**Cost.** Five more messages and confirmations per second between a member's nodes. The repeat of a retry whose entry is under 13 s old can take a round trip, or up to 4 s more while a node is unreachable.
The script's retries take 2 to 3 s with a delay of 1.8 s, and 7 s with one of 4 s. It shows 0 of 8 IDs with each.

**Tests.** `TestNodeBehindADelayedLinkDoesNotReportTheOutcomeBeforeAnAcknowledgedRetry`, `TestRepeatOfAFinalRetryIsAnnounced`, `TestLostAnnouncementMessageEndsContact`.
