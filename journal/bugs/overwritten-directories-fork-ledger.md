# A restore with `cp -a` over the tokens directory passed as the original

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Two of four signers got both directories back from an earlier copy, voted at once, and forked the ledger.

**Cause.** `cp` overwrites a file in place, which keeps its birth time. The watermark's ID then overruled the finding that the log's directory was a copy.

**Fix.** Either finding flags the log. That alone misses `cp -a` over both existing directories, where no birth time changes. So each durable write of the watermark, one per second and one at a stop,
goes to a new file that holds its own ID. An earlier copy then holds the ID of another file, however it is put back. [The design](one-start-erases-vote-watermark.md) is shared.

**Rejected.** The change time. `chown` and relabeling change it, and container platforms do those at every start of every signer.

**Cost.** A creation, a rename and a directory fsync per second, for which no vote waits. A copy from the last second before a crash is not exposed by this.

**Tests.** The cases "a copied log beside an overwritten watermark" and "both directories are overwritten in place" of `TestOnlyTheLogWithTheLatestVoteIsTrusted`.
