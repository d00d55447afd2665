# A descendant's counter leg pays if its secondary was replaced by a node of release 0.4.0 (open)

**Found by** an independent tester (a model), testing the fix of [silent-descendant-leg-pays](silent-descendant-leg-pays.md).

**Symptom.** On protocol version 4, a stolen token created another at a secondary of release 0.4.0 while the primary was down. The member registered a new machine with that release under the same number. The revocation succeeded, and the descendant's counter leg paid.

**Cause.** `findRecentNodeRemovalTime` counts nodes by index, which the new machine reuses. A node of 0.4.0 does not state that its tokens directory is new; one of this release does, and the revocation then gets 503.

**Open.** No code was tried. Comparing the identity keys of the recent epochs should find the replacement, at the cost of a 503 after every rotation.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/replaced-secondary-leg-pays`.
