# One member's false claim hid lost entries

Found by an independent tester (a model), testing the core. The reproducer is `false-claim-hides-unavailable-entries`.

**Symptom.** `unavailable_entry_count` was 0 for a lost segment, and a page that reached it broke its connection.

**Cause.** One claim of any peer made a range count as held. An empty inventory cleared a failed sample, and a sample was drawn from all that the peer claimed.

**Fix.** A failed sample stays until the peer passes one. Every poll samples a claim that neither the node nor more than a third of the keepers share. Only those keepers spare a ledger page its probe.

**Cost.** One page request per claimant and poll while a range is at risk. The first poll after a start can still be deceived.

**Tests.** `TestFalseClaimHidesNoLostEntry`.
