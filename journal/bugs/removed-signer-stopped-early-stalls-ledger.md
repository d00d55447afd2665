# Stopping a removed signer at once can stall the ledger (open)

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**What remains.** The signer [keeps serving the certificate](removed-signer-keeps-last-certificate.md) of its last epoch. The stall needs it to stop before its finalize vote has reached any other node, while the old committee has no signer to spare. Over a third of that committee is then down, and finality resumes when one of them runs.

**Considered.** Delaying its shutdown until a peer shows the next epoch. That peer may be Byzantine, a removed node may read nothing that would prove a quorum, and a kill is not delayed at all.

**Tests.** `TestKnownIssueOfARemovedSignerThatStopsEarlyStillShows` shows the stall, and that a restart of the removed signer ends it.
