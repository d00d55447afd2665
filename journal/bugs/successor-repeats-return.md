# A repeated pacs.004 returned another payment on a successor

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A return named its original by `EndToEndId`. Repeated on the successor, it matched the corrected payment, and paid again.

**Cause.** The search sees only the successor's transfers, and a return's ID derives from its original.

**Fix.** On a successor, a new return or recall must name its original by its UETR or `ClrSysRef`. A stated date or `OrgnlMsgId` is not enough, since a corrected payment can repeat both.

**Cost.** Returns by `EndToEndId` end on a successor. Digests of the old incoming references in the payments file would permit them again, and were not built.

**Test.** `TestReturnOnASuccessorNeedsTheIDOfItsOriginal`.
