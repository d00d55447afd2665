# A revocation in the hour after version 3 rejects unrelated exchanges (open)

**Found by** the author (a model) of [the activation's rules](../decisions/payments/operations-across-the-activation.md), whose cost it is.

**How it shows.** After a token's revocation in that hour, a client-signed exchange or counter leg gets `DS02` unless it expires after the hour.

**Why it is open.** It states no credential, so execution cannot tell it from a thief's exchange of version 3. That rule of version 4 is frozen.
Signing clients could state a credential, but they do not know the time of the activation, so every signed exchange of every later version would change for the sake of that hour.

**Test.** `TestKnownIssuesOfTheAPIStillShow/version-3-exchange-gets-ds02`.
