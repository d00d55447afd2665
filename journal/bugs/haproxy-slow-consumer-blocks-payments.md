# Bug: haproxy-slow-consumer-blocks-payments

**Found by** an independent tester (a model), testing the clients.

**Symptom.** Behind HAProxy, one slow event consumer blocked other clients' payments.

**Cause.** `http-reuse always` put them on one HTTP/2 connection, which HAProxy stops reading while one stream's buffer is full.

**Fix.** `http-reuse safe`, and HTTP/1.1 to the node for every GET but look-ups.

**Cost.** More connections to the node.

**Tests.** `TestUnreadStreamBlocksNoOtherClient`.
