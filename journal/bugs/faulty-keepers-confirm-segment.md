# Faulty keepers alone could make the holders delete a segment

Found by an independent tester (a model), testing the known issues. It has no reproducer.

**Symptom.** In a test with three faulty keepers of four, every holder deleted the segment before the honest keeper had it. With 20 keepers and a random faulty third, that affects one segment in 1,100.

**Cause.** Two thirds of a sample of the members need not include an honest one.

**Fix.** A node deletes a range only if its claimants must include an honest member. One of two conditions suffices:

- Two thirds of the keepers claim it, and so does every keeper that responds. A keeper that is down counts toward the faulty third, so all 20 would have to be in that third: 3×10⁻¹⁰.
- More than a third of the signers claim it. A signer counts only those that keep everything or rank before it in that segment, so no two delete on each other's word. If fewer than two thirds of the keepers claim it, there must also be as many such copies as keepers.

The second condition keeps one withholding keeper from blocking all its segments, and [replaces withheld confirmations](withheld-confirmations-fill-disks.md).

**Rejected.**

- Requiring all keepers: one node that is down would block 5% of the history at every holder.
- Substitute keepers that download the segment. Against a faulty third, a confirmation needs about the first 80 to 100 ranks, which stores more in total than the holders do. An outage of an hour would also start downloads of years of history.

**Cost.** A keeper that responds and is still downloading delays the deletion at the first third of the signers, which copy the range into `archive/` meanwhile. No message changed.

**Tests.** `TestFaultyKeepersAloneCauseNoDeletionOfTheLastCopy`, `TestClaimedRangesHaveTheMinimumCount`.
