# A stolen token's reserved transfer paid after the token's revocation

**Found by** an independent tester (a model), testing access control.

**Symptom.** The revocation exited with 0, and the creditor accepted 900,000 USD 13 s later.

**Cause.** Execution checks the credential of the acceptance, and not that of the reserved transfer. Version 4 is frozen, and gives the debtor no way to release a reservation.

**Fix.** The revocation gets 503 while a reserved transfer of the token or its descendants is open. It names each with its creditor and its deadline.

**Open.** On version 4 the creditor can still accept it.

**Rule for version 5.** A reservation stores the name hash and ledger size of its transfer's credential. An acceptance is rejected, as for a suspended debtor, if a fence of the debtor ends that credential, or if the debtor's last cutoff follows the reservation.
A refusal and the timeout still release it. A reservation from before the activation has no credential.

**Test.** `TestRevocationFailsWhileItsReservedTransferIsOpen`.
