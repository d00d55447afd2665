# Bug: removed-committee-keeps-last-certificate

**Found by** an independent tester (a model), reading the core. It was then reproduced on eight real nodes.

**Symptom.** One proposal removed all four signers and appointed four plain members. These hung during the deciding vote, and were restarted. They stayed in the old
epoch, and no transfer was final 40 s later. Without the hang, one was final after 1.7 s. A pause alone did not show it.

**Cause.** After [the earlier fix](removed-signer-keeps-last-certificate.md), a removed signer accepted only the other signers of its last epoch. If none of them remains a member, or
runs, nobody else can fetch the certificate that ends the epoch.

**Fix.** A removed signer accepts every member of its last epoch. The reproducer's transfer was then final after 2.4 s, and after 2.7 s if the old signers were no producers.

**Cost.** None once the others have moved on, since the removed node dials nobody.

**Limit, by reasoning.** A plain member asks only signers to which it is connected: those of its region, and producers. So one of the removed signers must be a producer, or share a region with a remaining member.

**Test.** `TestRemovedSignerRespondsToPlainMembersOfItsLastEpoch` failed without the fix.
