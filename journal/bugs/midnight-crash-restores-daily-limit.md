# A crash just after midnight restored a part of a daily limit

An independent tester (a model), testing access, found it by reading. A Go test confirmed it; it was not shown on a cluster.

**Symptom.** A request began before midnight, a listing of the tokens followed midnight, and the request was charged to the new day. After a crash that day was unused again.

**Cause.** The listing started the new day in memory, while the file had the request's hold under the old one.

**Fix.** Only a request starts a new day, and it writes the file with all holds. A crash during that write can leave an earlier request on the day on which it began.

**Test.** `TestPaymentAcrossMidnightKeepsItsDayAfterAPowerLoss`.
