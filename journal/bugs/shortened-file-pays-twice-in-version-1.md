# In protocol version 1, a shortened file can pay a row twice

Found by an independent tester (a model), testing the known issues. The reproducer is `shortened-file-pays-twice-in-version-1`.

**Symptom.** Rows were in transit from a lost disk, and the file was run again without its first rows.

**Cause.** Version 1 has no label, so nothing on the ledger states what the first run sent.

**Fix.** The node already recorded until when a lost or restored outbox can debit its member, for the signed offers. In version 1, `/v1/network` now states that time.
Until then a run sends no payment without an ID, unless `--assume-unchanged` states that no row has moved.

**Rejected.** Sending the first row alone would catch the deletion of leading rows but not of inner ones. Ending the refusal once every producer has a newer final block
would spare most flags, but a faulty producer can hold a batch until it expires.

**Cost.** In version 1, files need the flag for an hour by default after a lost disk, a restore, or the first start of a node without an initialized directory.
The check needs a node and a command of this release, and ends at the activation of version 2.

**Tests.** `TestFileWithoutLabelsIsNotSentWhileLostAttemptsMayBeInTransit`.
