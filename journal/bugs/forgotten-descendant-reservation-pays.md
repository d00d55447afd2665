# A forgotten descendant's reserved transfer outlasted its creator's revocation

**Found by** an independent tester (a model), testing a record of clients.

**How it showed.** A token's descendant reserved 90,000 USD, and an older tokens directory was put back. Two hours later the creator's revocation succeeded, and the creditor accepted the transfer.

**Cause, fix and cost** are those of [returning-secondary-hides-forgotten-approval](returning-secondary-hides-forgotten-approval.md): the revocation failed only for `max_lifetime_ms`, and a reservation lasts longer.

**Tests.** `TestVersion4RevocationNamesTheReservedTransferOfAForgottenDescendant`, `TestFenceEndsWhatALostTokensDirectoryRecorded`.
