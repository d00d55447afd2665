# An honest archive's times were marked as disputed

**Found by** an independent tester (a model), testing the storage fixes.

An archive that has caught up holds one certificate per segment, which exceeded the first limit of 12 s. Release 0.3.0 raised the limit to 1,024 slots. Since 0.4.0, all times of a sole holder are marked until they are confirmed. [The entry of the fix](sole-holder-shifts-times.md) has the details.

**Test.** `TestTimesOfASoleHolderAreBoundedAndDisputedUntilConfirmed`.
