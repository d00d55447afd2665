# One slow member stopped the downloads of its region

Found by an independent tester (a model), testing a faulty producer. The reproducer is `slow-source-stops-archive-download`.

**Symptom.** A member that answered each page request after 4 s with one entry kept an honest keeper at position 16.

**Cause.** The best-ranked source was chosen again after each turn of 5 s, and only an invalid or timed-out page lowered its rank.

**Fix.** Within a chunk, a source that has had its turn yields to the others. One that another outpaces eightfold counts as failed for a merge depth. The comparison is relative, so a slow link of the node's own demotes nobody.

**Rejected.** A minimum rate would need to know the link, and a member could stay just above it.

**Cost.** Each slow member still costs one turn per merge depth. A chunk that takes over 5 s may use a source in another region.

**Tests.** `TestSlowSourceDelaysOnlyItsTurn`.
