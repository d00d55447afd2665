# Recovering only the member's own entries

**Status:** In force.

**Problem.** A node that lost its disk refused payments until it had downloaded every member's entries: 34 to 42 s for 600,000 entries of others on `wan`,
and by extrapolation over two months after a year. Version 4 [counts each member's entries](../ledger/entry-counts.md), with the predicate that also selects the member history.

**Design.** A source sends the member's entries in a range of up to 2^18 positions, with one Merkle multiproof against a root that the node has computed.
The node *stages* them in a set on disk, where no query sees them. Once the set has as many entries as the count says, it closes the gap from its end, as whole pages do.
So the ID history for paying is complete exactly when the gap is closed: the snapshot has the duplicate window, and the member history every older own ID.
Entries from before the activation are not counted, and stay a gap until whole pages cover them.

| Choice | Rejected | Why |
|---|---|---|
| Stage, then adopt | Write each page to the member history | A record there asserts that its range is complete, and running balances follow from it. Only the total shows an omission. |
| The union of all sources | Trust one source per attempt | A proof cannot be forged, so every page is progress. Pruned counterparties become sources too. |
| Fixed ranges, one source each per pass | A cursor with a random source per page | A source that claims "nothing down to position 0" would end each pass after about three pages. Now it spoils one range. |
| A request states how many entries of its range are staged | A stored cursor | Later passes and restarts download only ranges of which a source has more. |
| Every other pass ignores the ranking of sources | Demote the sources that were used | With few peers all are used equally often, and a lying preferred source wins for good. |
| A page must be full or finish its range | A deadline per range | An honest range can have 500 MB. |
| Store the counts at both ends of a gap | Count the held history | That would read the whole history of a node that only fell behind. The counts of an unauthenticated backup are discarded, and its state must be confirmed first. |
| Whole pages after five rounds without progress | None | One unobtainable entry keeps all staged ones invisible. Whole pages still give the recent part. |

Whole pages had also recovered the text of open proposals. That is now one request per proposal.

**Holders have no index by member.** A signer that keeps all blocks has no archive files. It first scanned them all, which left a slope.
An index of parties would cost 4 bytes per entry at every node, and a new file. But each commit in the chain log already has the counts that it changed, so the holder
reads that log, a twentieth of the bytes, and decodes only the commits that changed the member's count. That helps a small member. For one that is in every commit, a holder still
decodes everything, so the member's other nodes and the nodes with archive files are asked first. The requests also still grow with the ledger: one per 2^18 positions, eight at a time.

**Measured** with five nodes on `wan`, whose only sources are four signers without an index, and memos of 400 bytes. Each row is three lost disks on one ledger.
The machine had one to four times as many runnable threads as cores, and the sizes ran side by side or in turn, not alternately.

| Holders | Others' entries | Own | Seconds from the start until it pays | Of which after `ready` |
|---|---|---|---|---|
| Whole pages (release 0.3.0, from the bug report) | 600,000 | 1 | | 34 to 42 |
| Scan all blocks | 60,000 | 1 | 5.6, 6.9, 6.0 | 0.5, 1.7, 0.5 |
| | 600,000 | 1 | 6.9, 7.5, 7.6 | 0.6, 1.7, 2.5 |
| | 300,000 | 10,000 | 11.2, 11.8, 11.6 | 5.1, 6.8, 6.4 |
| | 3,000,000 | 10,000 | 14.4, 13.1, 13.7 | 8.5, 8.5, 8.3 |
| **Skip commits by count** | 100,000 | 1,000 | 5.5, 4.9, 6.4 | 0.8, 0.2, 1.5 |
| | 1,000,000 | 1,000 | 8.2, 5.7, 5.8 | 1.9, 1.2, 1.1 |

Ten times the history costs 1.06 times in the median of the last pair, and 1.7 times from the best run to the worst. The own entries were sent in ten bursts, which favors skipping,
and its gain by itself was not measured on one ledger. The 5 s for 10,000 own entries were not profiled. The likely cause is that the pages of a range come from one source, which pauses for up to 1 s after each.

**Wrong guess.** A fault test expected a lasting gap once every peer had pruned. The debtor now supplied the entries, so the test needs a counterparty that stays down.
