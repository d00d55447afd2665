# A sole holder can shift the times of version 1 (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** A leaf of version 1 has no time. The backfill bounds each time by the certificates around it, but a sole holder can omit certificates, and so move an entry within the span that it shows. Such times are marked as disputed, and are replaced once other holders agree.

**Why no fix exists.** With one holder left, no other record of those times exists. Having the signers certify them once needs signers that still hold that history, and then the holder is not the only one. Refusing the entries would keep the member from paying.

**Tests.** `TestKnownIssuesOfTheRecoveryStillShow` shows it.
