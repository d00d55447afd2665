# Counting the members that can still vote

**Status:** In force.

**Problem.** On a devnet of 10 members, three lost signers were replaced but stayed active. No node warned, and after a fourth loss every proposal stayed at 6 of 7 votes.

| Option | Result (calculated for 400 members; only the last was built) |
|---|---|
| Count the existing connections or the signers' reports. | Misses members without a role, such as a replaced signer. |
| Dial every member for each status. | 399 connections per node. |
| Heartbeats on the ledger. | Needs a ledger rule. |
| **Probe one unconnected member every 5 s, and a lost connection at once.** | About 24 more idle connections per node, and a pass of at most 34 minutes. |

A probe cannot detect a lost administration key. A proposal without the member's vote has its own alert and is no warning, because not voting is how a member opposes.
