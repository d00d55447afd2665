# An honest archive's times were marked as disputed

**Found by** an independent tester (a model), testing the storage fixes.

An archive that has caught up holds one certificate per segment, which exceeded the first limit of 12 s. The limit is now 1,024 slots. [The entry of the fix](bug-sole-holder-shifts-times.md) has the details.

**Test.** `TestCertificatesBoundTheTimesOfASoleHolder`.
