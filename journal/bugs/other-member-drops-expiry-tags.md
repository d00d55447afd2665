# Another member's node dropped the expiry tags of a cursor

**Found by** an independent tester (a model), testing the fix of [removed-member-repeats-expiry-events](removed-member-repeats-expiry-events.md).

**Symptom.** A removed member's stream got one heartbeat at another member's node, returned, and repeated all its expiries.

**Cause.** Only a node whose own member was removed kept that part of the cursor.

**Fix.** Every node keeps it. The short numbers of release 0.3.0 are still dropped. It costs nothing. A node of release 0.4.0 still drops the tags.

**Test.** `TestAnotherMembersNodeKeepsTheExpiryTagsOfACursor`.
