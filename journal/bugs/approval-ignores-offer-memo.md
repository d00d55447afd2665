# An approved offer could be signed with any memo

**Found by** an independent tester (a model), testing the known issues.

**How it showed.** The approval of an offer showed no memo, and the token then had the offer signed with another one.

**Cause.** The memo was cleared before the approval was stored, because in protocol version 1 it is plaintext. In version 2 it is sealed already, and the counter leg signs it.

**Fix.** A signed memo stays in the approval, sealed, and its plaintext is part of the approval's ID. In version 1 the counter leg signs no memo, so no approval can bind it.

**Tests.** `TestApprovalOfAnOfferShowsAndCoversItsMemo` failed before. The reproducer gets 403.
