# The status omitted the archive until the first poll

Found by an independent tester (a model), testing the known issues. The reproducer is `status-omits-archive-before-first-poll`.

**Symptom.** A former holder's status had no handover count for up to minutes after a start.

**Cause.** The API took a keeper count of 0 for the absence of a status.

**Fix.** The section is always there, with `is_poll_pending`. Until the poll, every entry counts as unconfirmed, so that a script which waits for zeros does not pass early.

**Cost.** None.

**Tests.** `TestStatusHasTheKeeperCountBeforeTheFirstPoll`.
