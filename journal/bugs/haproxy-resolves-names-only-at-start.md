# HAProxy resolved the nodes' names only at its start

**Found by** an independent tester (a model), testing the packaged services.

**Symptom.** After a node moved to another address under its name, a failover found no node. A name that did not resolve kept HAProxy from starting.

**Cause.** The configuration had no `resolvers` section and no `init-addr`.

**Fix.** Each node is two servers: one with the address that the system's resolver gave at the start, or none, and one that follows the DNS record.

**Rejected.** One server with `resolvers`, as the report suggests. HAProxy's own resolver reads neither the hosts file nor the search domains, and puts a server without a record into maintenance once `hold nx` has passed, 30 s by default.
A deployment with such names would lose both nodes. A longer hold only postpones that.

**Cost.** Twice as many health checks. A name that only the hosts file has is still read only at a start or a reload.

**Test.** `TestNodeIsReachedThroughTheHostsFileAndAfterAMove`. The reproducer, which also starts HAProxy without a record, passes.
