# An unwritable tokens directory failed the readiness of nodes that paid

**Found by** an independent tester (a model), testing the operator's tools. Release 0.2.0 does not have it.

**How it showed.** Both nodes of a member without named tokens gave 503 on `/readyz` for good, while each transfer became final.

**Cause.** Two earlier fixes met: a node with a peer records that in `usage`, and a failed write of the tokens counts as a fault.

**Fix.** It counts only if a named token exists, since no other payment needs that write.

**Test.** `TestUnwritableDirectoryIsNoFaultWithoutANamedToken`. The reproducer gets 200 at both nodes.
