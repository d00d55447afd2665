# A restore repeats a local expiry event

Found by an independent tester (a model), testing the operator's tools. It is fixed for a running `lindqvist events`, and **open** for every other consumer.

**Symptom.** In protocol version 1, a backup holds a pending transfer, which then expires. After the restore, a consumer gets that event again, under a new cursor.
Moving a corrupt `outbox/expiries/` out does the same for each expired attempt that the log still holds. By the code, expiries without a marker, such as those
of governance actions, repeat in every version.

**Cause.** The outbox ends the logged attempt again, and takes its sequence from the current checkpoint. The first sequence was lost with the disk.

**Partial fix.** `lindqvist events` omits a local expiry whose whole operation equals one of at least the last 100,000 that it has printed. That cannot lose an event.
`StreamEvents` has no such filter: it ends after `MaxAttemptCount` failed connections, and a later call may be an intended replay.

**Failed attempt.** A sequence from the marker's slot loses an event. Two attempts expire in one slot, the consumer has read the first, and the backup holds only
the second, which then gets the sequence of the first. `TestRestoredExpiryFollowsACursorThatHadNotReachedIt` failed with that change.

**Designs that were not built,** because each loses an event:

- A sequence from the marker's position. A cursor past it does not prove delivery: the node may have run without that attempt, from an empty disk or an older backup,
  or adopted it after its marker. A second attempt of version 1 has no marker of its own.
- No event for a restored attempt whose marker is final. The consumer, or the node, may have stopped before the first event.
- An event at the marker's position. A consumer can pass that position at a node that lacks the attempt.

**Tests.** `TestEventsCommandOmitsOnlyExpiriesThatItHasPrinted` fails without the filter. `TestKnownIssuesStillShow/version-1-restore-repeats-expiry-event` shows the rest.
