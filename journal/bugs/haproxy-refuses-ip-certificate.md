# HAProxy refused nodes with a certificate for their IP address

**Found by** an independent tester (a model), testing the fixes of the clients.

**Symptom.** Every request got 503, while the health checks passed. The configuration of 0.2.0 served the same nodes.

**Cause.** The new check of the name compares the host with DNS names and the common name. HAProxy 2.6 cannot match an IP address among the alternative names.

**Fix.** `LINDQVIST_PRIMARY_NAME` and `LINDQVIST_SECONDARY_NAME` give the names, which the health checks then verify too. The benchmark, whose certificate has IP addresses, sets them.

**Cost.** Such a deployment must set the names, so the reproducer passes only with them. To omit the check for IP addresses would again send tokens to any server with a certificate of the issuer. Without the variables, the health checks verify no name.

**Tests.** `TestOnlyANodeWithItsHostInItsCertificateGetsRequests`.
