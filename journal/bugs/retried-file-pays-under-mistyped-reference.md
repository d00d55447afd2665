# A retried file paid again under a mistyped reference

**Found by** an independent tester (a model), testing the fixes of payment files.

The tombstone hid the first row from the check for similar references. The check now follows the row's IDs. [The entry of the fix](corrected-retry-blocks-file.md) has the details.

**Test.** `TestMistypedReferenceDoesNotPayARetriedFileAgain`.
