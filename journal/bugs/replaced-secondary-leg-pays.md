# A descendant's counter leg paid if its secondary was replaced by a node of release 0.4.0

**Found by** an independent tester (a model), testing the fix of [silent-descendant-leg-pays](silent-descendant-leg-pays.md).

**Symptom.** On protocol version 4, a stolen token created another at a secondary of release 0.4.0 while the primary was down. The member registered a new machine with that release under the same number. The revocation succeeded, and the descendant's counter leg paid.

**Cause.** `findRecentNodeRemovalTime` counted nodes by index, which the new machine reuses. And the revocation took the tokens of a node of 0.4.0 as complete, although that release does not state that its tokens directory is new.

**Fix.** Every identity key that a member with several nodes loses counts as a removed node. A promotion only exchanges two keys, and does not count.

That alone left the same mistake where the ledger shows no change: the leg also paid after the old secondary had restarted without its tokens directory (`--emptied`).
The revocation of a token that can create a paying one therefore needs each other node's report of when its store began, as that of an approver already did. A node of 0.4.0 sends none, and neither does one that is behind.

**Cost.** On version 4, such a revocation takes effect, and fences every descendant that arrives, but gets 503 until the member's other nodes run this release. With several nodes, it and an approver's also get 503 for `max_lifetime_ms` after the rotation of an identity key.
A ledger that began with version 5 has neither cost.

**Left,** from the code. The two exemptions of [silent-descendant-leg-pays](silent-descendant-leg-pays.md) remain.

**Tests.** `TestVersion4RevocationFailsWhileADescendantAtAReplacedNodeCanPay`, `TestVersion4RevocationFailsBesideAnEmptiedNodeThatSendsNoReport`, and the script `replaced-secondary-leg-pays.py`.
`TestVersion4RevocationFailsWhileANodeOfRelease4MayHaveAnUnknownDescendant` expected success after an export without a report, which an emptied node sends too. It now expects 503 and the descendant's fence then, and success after a report.
