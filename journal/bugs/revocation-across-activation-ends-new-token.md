# A late revocation of version 2 ended a newer token

**Found by** an independent tester (a model), testing protocol version 3.

Nodes took the later of a revocation's two forms. They now take that of version 3. [The entry of the fix](identity-key-consumes-ids.md) has the details.

**Test.** `TestLateRevocationOfVersion2EndsNoNewToken`.
