# Bug: override-adopts-unusable-lock

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After `override-recovery` a quorum was `voting`, and nothing was finalized.

**Cause.** The signer adopted a finalize vote whose notarization no running node held. Its lock was then above every notarization. In version 1 the same vote barred the skip vote that its view needed.

**Fix.** An adopted finalize vote raises the lock only up to the anchor, and follows the anchor upward. That also repairs a log of release 0.2.0. Version 1 adopts no finalize vote above the anchor. If the position was finalized, a quorum logged its notarization, and a reply supplies it unless over a third are overridden or Byzantine.

The rules of `slotvote.History` are unchanged. `spec/slot_votes.pml` has no override: an overridden signer is its Byzantine one.

**Cost.** In version 1, a peer that holds the lost finalize vote records the skip vote as a double vote.

**Tests.** `TestAdoptedFinalizeVoteLocksOnlyUpToTheAnchor`, `TestOverriddenSignerOfVersion1SkipsAViewWithoutANotarization`.
