# A stolen token's reserved transfer paid after the token's revocation

**Found by** an independent tester (a model), testing access control.

**Symptom.** The revocation exited with 0, and the creditor accepted 900,000 USD 13 s later.

**Cause.** Execution checks the credential of the acceptance, and not that of the reserved transfer. Version 4 is frozen, and gives the debtor no way to release a reservation.

**Fix.** In protocol version 5, a reservation stores [its transfer's credentials](../decisions/security/fences.md#protocol-version-5-every-token-that-an-operation-depends-on). An acceptance is rejected with `DS02` if a fence of the debtor ends one of them, or if the debtor's last cutoff follows the reservation.
A refusal and the timeout still release it.

A reservation of version 4 has no credential, and its creditor can still accept it. The revocation gets 503 while such a transfer of the token or its descendants is open, and names each with its creditor and its deadline.

**Cost.** A routine revocation of a token, or one of the payment key, also ends the member's genuine reserved transfers. Their amounts stay reserved until the refusal or the timeout. A list of credentials counts toward the debtor's share of the reservation pool.

**Tests.** `TestRevocationPreventsTheAcceptanceOfAReservation`, `TestRevocationEndsItsReservedTransferAndNamesOneOfVersion4`, `TestRevocationFailsWhileItsReservedTransferIsOpen`.
