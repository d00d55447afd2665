# A governance action under a replaced administration key expires without an event (open)

**Found by** an independent tester (a model), testing the known issues, as a further case of [missing-expiry-events](missing-expiry-events.md).

**Symptom.** The look-up at the node that accepted the action gives `expired`, and the stream has nothing. No money is held.

**Cause.** Only the administration key can give a governance action its entry, and no node holds the new one.

**Open.** No code was tried. These designs were considered:

| Option | Against it |
|---|---|
| An event without an entry, as for a removed member | The stream goes on, so the event has no fixed order. A consumer that resumes from a position, `latest` or another member's node would get it again. |
| The node cancels the ID with the payment key | The documented `expired` becomes `rejected`. No reader of entries, including those of release 0.4.0 and the audit, has been tested with a cancellation that holds an action. |

**Test.** `TestKnownIssueGovernanceActionOfAReplacedKeyExpiresWithoutAnEntry`.
