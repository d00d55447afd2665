# Bug: haproxy-accepts-other-hosts-certificate

**Found by** an independent tester (a model), testing the clients.

**Symptom.** HAProxy sent tokens to a server whose certificate named another host.

**Cause.** Without `sni` or `verifyhost` it checks no name.

**Fix.** `sni` has the host of the node's address, so no new variable is needed.

**Cost.** HAProxy does not match IP addresses among a certificate's alternative names. Its health checks, which have no token, check no name, so a primary with a wrong certificate gives 503 instead of a failover. [Optional names](haproxy-refuses-ip-certificate.md) came later.

**Tests.** `TestOnlyANodeWithItsHostInItsCertificateGetsRequests`.
