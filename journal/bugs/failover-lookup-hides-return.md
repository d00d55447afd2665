# Bug: failover-lookup-hides-return

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** After a failover, a returned transfer looked like one without returns.

**Cause.** The client dropped what no receipt proves, and did not say so.

**Fix.** Such a result has `OmitsUnprovenFields`. No receipt can prove that no return exists.

**Cost.** None.

**Tests.** `TestFailoverLookupSaysThatItOmitsFields`.
