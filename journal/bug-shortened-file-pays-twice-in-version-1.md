# In protocol version 1, a shortened file can pay a row twice

Found by an independent tester (a model), testing the known issues. The reproducer is `shortened-file-pays-twice-in-version-1`.

**Symptom.** Rows were in transit from a lost disk, and the file was run again without its first rows.

**Cause.** Version 1 has no label, so nothing on the ledger states what the first run sent.

**Open.** Nothing was built. Sending the first row alone would catch the deletion of leading rows but not of inner ones. Refusing for `max_lifetime_ms` after an empty start is complete, but the node would have to store and report when its outbox began, and could not tell a new member from a lost disk. Activating version 2 ends the bug.

**Expected failure.** `TestKnownIssuesStillShow` runs the script `shortened-file-pays-twice-in-version-1.py` of `internal/lab/knownissues`.
