# Bug: restart-drops-file-retry-announcement

**Found by** an independent tester (a model), testing the fix of [file-retry-reported-rejected](file-retry-reported-rejected.md).

**Symptom.** A restarted primary acknowledged the repeat of a retry with `Lindqvist-Replaces-Rejected`. The secondary gave 404 for its ID, and it then paid. It was shown over HTTP, not with the file command.

**Cause.** The restarted node had never announced that attempt, and did not do so for the repeat.

**Fix.** The node announces a pending retry before it acknowledges any repeat of it. That also covers a retry with `retry_of` whose repeat arrives just after the other node has reconnected. The log's format is unchanged.

**Cost.** Such a repeat waits for an fsync and a round trip between the member's nodes, like the first request.

**Tests.** `TestRepeatAnnouncesAnAttemptThatWasNotKnownToReplaceARejectedID`, `TestRepeatAnnouncesARetryToANodeThatHasJustReconnected`.
