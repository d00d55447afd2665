# A secondary that was registered again stayed `syncing` while it held its old key

Found by an independent tester (a model), testing the known issues. It is the remainder of [reregistered-secondary-stays-removed](reregistered-secondary-stays-removed.md).

**Cause.** A node that had executed its removal dialed no peer, so it never learned of its new registration.

**Fix.** It keeps dialing while it holds an identity key that no executed epoch lists. The peers refuse the old key, and the transport then presents the next.

**Cost.** A removed node with such a key keeps its connections, on which peers serve it nothing after its removal.

**Tests.** `TestSecondaryThatExecutedItsRemovalReturnsWithItsNewKey`.
