# A member that filled its own uplink resent until almost nothing became final

**Found by** an independent tester (a model), testing the core on real packets.

**Symptom.** A subscriber on 20 Mbit/s accepted 20,000 transfers of 2 KB, which its link carries in 16 s. After 40 s, 0 to 9,278 were final, and over 175 of 225 MB were resends. It refused nothing.

**Cause.** The router assumed 32 MiB/s. Batches missed their slots in the transport's queue, and their resends lengthened it. Admission saw only blocks, which never showed this backlog.

**Fix** (`internal/core/submission/own_backlog.go`).

1. The router counts the time for which its messages occupy the measured uplink, and selects slots that they can reach after that time. It sends nothing beyond 0.5 s, so the backlog stays where it can be seen and expired.
   The count is a little optimistic, and the transport's lateness corrects it. A pessimistic one would leave the pacer idle, and [its limit would never rise](uplink-limit-outlasts-slow-link.md).
2. While its own messages fill the uplink, a resend has no copies.
3. A producer does not put into its own block what it would need over 0.5 s to broadcast. Another producer needs only one copy.
4. The node refuses new operations while the router finds no room, in the uplink or in the blocks of the next 4 s, and its backlog needs over 6 s. That time comes from the uplink's rate, or after 2 s without room from the rate at which the backlog drains.

**Rejected.** A refusal by the age of the oldest pending operation: a Byzantine producer can hold one batch for seconds, and a refusal would not shorten that. Only a lack of room counts.
Without the third rule, a producer on 10 Mbit/s sent 51 of 72 MB again, and transfers waited for up to 22 s.

**Results,** on real packets, one run each:

| Case | Before (the tester's) | After |
|---|---|---|
| The request above | See above | All final after 19 s, without resends |
| Subscriber on 20 Mbit/s over TCP, 1,800/s for 30 s | 20 to 190/s final, on datagrams | 38,250 accepted, the slowest after 7.0 s |
| Producer on 10 Mbit/s, 900/s for 30 s | Over 20 s, no refusal | 15,750 accepted, the slowest after 9.5 s |

**Cost.** Retryable refusals for a member whose earlier requests need over 6 s. One request is still admitted whole, so its last rows take as long as the link needs.

**Left.** The first three rules need a measured rate. A node with only TCP paths measures it once a queue shows on the paths to a third of its peers, or to 34 of them, which a subscriber of a large network may not reach.

**Tests.** `TestMemberThatFillsItsUplinkGetsRefusals` and `TestProducerThatFillsItsUplinkGetsRefusals`.
