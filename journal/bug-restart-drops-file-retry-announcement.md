# Bug: restart-drops-file-retry-announcement

**Found by** an independent tester (a model), testing the fix of [file-retry-reported-rejected](bug-file-retry-reported-rejected.md).

**Symptom.** A restarted primary acknowledged the repeat of a retry with `Lindqvist-Replaces-Rejected`. The secondary gave 404 for its ID, and it then paid. It was shown over HTTP, not with the file command.

**Cause.** The restarted node had never announced that attempt, and did not do so for the repeat.

**Open.** No fix was tried. The expected-failure test is `restart-drops-file-retry-announcement.py`.
