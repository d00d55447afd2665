# A vote could lower a cap below the outstanding amount

Found by an independent tester (a model), testing a cooperative's life cycle.

**Symptom.** `/v1/network` showed a cap of 100.00 with 5,000.00 outstanding, although the manual said that this amount can never exceed the cap.

**Cause and fix.** The sentence was wrong, and now says that the cap bounds issuances. No code changed.

**Rejected.** Refusing such a vote. A lower cap is how the members stop an issuer while it can still redeem, and an issuer could block that vote by issuing more.
