# A repeat did not wait for the retry of another node

Found by an independent tester (a model), testing a record of clients' requests. The reproducer is `repeat-does-not-wait`.

**Symptom.** `wait=final` returned `tentative` at once.

**Cause.** The result had no outbox record, and every such result counted as resolved.

**Fix.** Waiting requests check such a result again after each commit.

**Cost.** None.

**Tests.** `TestRepeatWaitsForTheTentativeRetryOfAnotherNode`.
