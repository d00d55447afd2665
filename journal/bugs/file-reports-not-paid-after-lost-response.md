# A row was reported as refused after a lost response

Found by an independent tester (a model), testing clients and connectors. The reproducer is `file-reports-not-paid-after-lost-response`.

**Symptom.** The client's repeat reached the secondary, which refused it, while the primary paid.

**Cause.** The client returned only the last response.

**Fix.** It sets `Problem.IsInDoubt` after an attempt that may have been stored, and such a row is `unknown`. A refusal still says nothing about an attempt that an earlier run left at another node.

**Cost.** None.

**Tests.** `TestRefusalAfterALostResponseIsUnknown`.
