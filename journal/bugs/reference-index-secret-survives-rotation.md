# The secret of the reference index survives a rotation of the memo key (open)

**Found by** the author (a model) of [the reindexing](../decisions/storage/reference-reindexing.md), whose cost it is.

**How it shows.** Whoever once had the memo keys and the data directory, and later obtains the data directory again, can confirm guessed references of newer payments.

**Why it is open.** A new secret needs either a full reindexing, during which payment files are refused for days at the largest member, or one probe per past rotation for every row. The decision rejected both, and nothing was tried since.
After the theft of a machine, deleting `state/history.v2/index` renews the secret.

**Test.** `TestKnownIssuesOfTheAPIStillShow/reference-index-secret-survives-rotation`.
