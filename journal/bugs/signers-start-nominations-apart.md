# Bug: signers-start-nominations-apart

**Found by** an independent tester (a model), testing the core on real packets.

**Symptom.** Exactly a quorum voted, and one of its signers was 700 ms away. After a pause of 7 s, no checkpoint followed for another 13 to 24 s.

**Cause.** Each signer started the nominators' turns after 20Δ, with its own Δ. The near signers then cast no regular vote while the far one ignored nominations. Later their turns differed in length, 1.6 against 6.4 s.

**Fix.**

1. At its timeout a signer sends a `StallNotice` with its timeout slot and Δ, and keeps voting regularly. It joins the notices of more than a third, and follows nominators once a quorum has sent one.
   A signer that is down, or runs a release without notices, counts toward that quorum, so a mixed network behaves as before.
2. The turns start at the slot, and have the length for the Δ, that more than a third have stated. Byzantine signers cannot move either beyond the honest values.
3. A signer that has voted in the current turn also casts the finalize votes for earlier notarizations. A far signer's vote then need not arrive within the turn. The lock rises only after the vote that it could have barred,
   and the next nominator learns of it. `History` and `spec/slot_votes.pml` are unchanged: the model already permits each such vote at any time.

**What failed.** Signers first left the turns again when paused signers returned, and notices went only to live signers. `TestOrderingShowsWhenANominatorDecides` caught both. A notice to all signers each second then exceeded the message rate in
`TestHourWithoutQuorumHasBoundedCost`, so without a live quorum it is repeated every 4 s.

**Rejected.** Deriving Δ from the voters: a certificate shows only the first quorum, which can include liars that delay their probes. A turn length that follows from the stall's age alone: after a long partition it would be the longest.

**Cost.** One optional message type, sent only during a stall. Where the honest signers' Δ give different lengths, liars can still keep them apart, as before.

**Tests.** `TestSignerVotesRegularlyUntilAQuorumHasTimedOut`, `TestFarSignerJoinsTheTurnsOfMoreThanAThird`, `TestByzantineNoticeDoesNotLengthenTheTurns` and `TestEarlierNotarizationIsFinalizedOnlyAfterTheVoteOfTheTurn`.
In the reproducer, finality resumed after 4.6, 5.7 and 5.5 s.

## In the simulator

The slowest transfer, in seconds, with 16 signers on `wan`, over five seeds. `exact_quorum_test.go` has these cases.

| Case | Before | After |
|---|---|---|
| A third crashed, one signer with 1.2 s of jitter, another paused for 6 s | 7.6 to 10.7, and once 25.2 with refusals | 8.8 to 10.2 |
| A third crashed, three signers stopped for 1.0 to 1.6 s at a time | 5.2 to 6.9 | 4.8 to 6.8 |
| All links fail for 4 s in every 10 s (`flapping-links-exceed-limit`, with datagrams) | 7.8 to 8.3 | 7.6 to 9.0 |

A signer that raises only its own Δ (`bridging-signer-raises-delay-bound`) now follows the others' turns. `slow-under-faults-at-scale` was not run on real nodes.
