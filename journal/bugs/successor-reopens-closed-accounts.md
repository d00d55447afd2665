# A successor credited closed and screened accounts at once

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Before a member's node had started on the successor, its closed account and its screened one were credited.

**Cause.** The closing wrote the policies, but only the member could set them again.

**Fix.** `genesis --closing-dir` lists them as `opening_policies`, and they are records of the genesis state, charged like any policy. A genesis without the field has the hash and the state that it had.
Letting nodes refuse such transfers until the policy is set was rejected: no node can tell "not yet" from "automatic", and a client-signed batch would bypass it.

**Cost.** Release 0.4.0 cannot read such a genesis. Issuers' caps are still stated by hand, since no issuer is carried over.

**Tests.** `TestOpeningPoliciesApplyFromTheFirstBlockAndCanChange`, `TestSuccessorKeepsFinalTransfersAndPaysNoOldID`.
