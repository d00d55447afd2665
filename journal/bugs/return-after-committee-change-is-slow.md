# A node that had missed a change of the whole committee needed 125 s (gone)

Found by an independent tester (a model), testing the [archive's handover](archive-handover.md). It has no reproducer.

**Symptom.** The new holders had only filtered blocks of that time, so the node waited two minutes for timeouts, and then took a snapshot.

**Result.** Since [subscribers serve finalized blocks with the requester's memos from their archives](replaced-primaries-strand-returning-signer.md), the node replays that epoch instead. With nine nodes in one process, it was ready within 4 s. Nothing more was changed. The case in which the new holders have pruned those blocks was not measured again.

**Tests.** `TestNodeReplaysAnEpochWhoseWholeCommitteeHasStopped`.
