# A secondary without tokens does not end a revoked token's descendants

**Found by** an independent tester (a model), testing the fixes of revocations.

**Symptom.** The primary was down, and the secondary had lost its tokens directory. A revocation there got 404 with "if it existed, it has now ended with its pending payments". A counter leg of a token that the revoked one had created then paid.

**Cause.** The node fences only the names that it knows, and `MayLackDescendants` needs the creator's record.

**Open.** A node that has not heard another node of its member since its store began should respond with 503. Revoking the payment key ends the leg.
