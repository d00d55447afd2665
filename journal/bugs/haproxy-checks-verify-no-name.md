# HAProxy's health checks verify no name by default (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Without `LINDQVIST_PRIMARY_NAME`, a primary with another host's certificate passes its checks. Requests verify the name, so they get 503 instead of a failover. No token reaches that server.

**Cause.** A check of HAProxy 2.6 takes only a constant name, and the configuration language cannot cut the port from `LINDQVIST_PRIMARY`.

**Considered.** Requiring the names refuses deployments that follow the released manual. A local listener that relays the checks could compute the name, but adds a socket that every local user can reach.

**Test.** `TestOnlyANodeWithItsHostInItsCertificateGetsRequests` expects the 503.
