# A token without read_memos could not continue its file

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `rerun-without-read-memos`.

**Symptom.** Each rerun failed with "it was sent with another memo".

**Cause.** The look-up omits the memo, and the plan took it for empty.

**Fix.** Such a look-up has `memo_digest`, which is keyed and bound to the ID, and the plan compares it. Letting the node compare by a repeated submission was rejected: a dry run must send nothing, and a resent message has another memo. A return that states identifiers from the memo fails with the name of the scope. A node of 0.2.0 gives no digest.

**Cost.** A request per earlier row with a memo, for such a token.

**Tests.** `TestTokenWithoutReadMemosContinuesItsFile`.
