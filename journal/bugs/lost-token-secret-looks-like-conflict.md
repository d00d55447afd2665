# A repeated token creation reported its own token as a conflict

**Found by** an independent tester (a model), testing protocol version 5, as a lead.

**Symptom.** After a lost response, `CreateToken` repeated the request and returned `name_conflict`. The name then had a token whose secret nobody had, and the error suggested that somebody else had created it.

**Cause.** The client treated the call as idempotent, but only the first response has the secret.

**Fix.** The call tracks lost attempts as a submission does. The error has `IsInDoubt`, and says to revoke the name and repeat.

**Rejected.** Revoking it automatically, since the conflict can also be with a token that is in use.

**Left.** If the repeat reaches another node before the first token does, it succeeds, and the name has a second token that nobody can use. A revocation ends both.

**Test.** `TestCreateTokenReportsATokenWhoseResponseWasLost`.
