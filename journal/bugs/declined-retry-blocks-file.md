# A declined first retry keeps a file's other rows from their retry

Found by an independent tester (a model), checking the record of clients' requests. It is a regression of the label on the first retry, and open. The reproducer is `declined-retry-blocks-file`.

**Symptom.** The approver declined the retry of the first rejected row. No run retried the later ones, which needed no approval.

**Cause.** Runs with different files exclude each other because each first sends the same ID, with its label. A refusal leaves that ID unused.

**Considered, not built.**

- Move the label to the next retry. Another node or a lost disk may still have a changed file's retry under the refused ID, and a moved row would then be paid twice.
- Consume the refused ID with a labeled entry like a tombstone. That keeps the exclusion, but each later run would ask for the declined payment's approval under a new ID, and the check of segments would need that entry's position.

**Until then.** The error advises to pay the unsent rows in a file of their own. The blocked rows stay unpaid, whereas the bug that the label fixed paid twice.

**Test.** The expected-failure test `TestKnownIssuesStillShow/declined-retry-blocks-file` shows it.
