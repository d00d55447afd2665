# Floods without a token delay new connections (partly fixed)

**Found by** the authors (models) of the [API's budget](../decisions/api/api-budget.md) and of the [peer handshake](../decisions/network/peer-handshake.md), from the code. It has not been shown on real processes.

**Cause.** The peer port's rate limit served complete ClientHellos in their order of arrival, so a peer waited behind every pending handshake of a flooding host.

**Fix.** Each host has one handshake at a time in that queue, as at the API's port. A peer waits behind one handshake of each other host.

**Cost.** None while the limit is not reached. Peers behind one address share that address's turns.

**Open.** A flood from thousands of addresses, or from a peer's own, still delays it. Reading and refusing API requests has no CPU share.

**Tests.** `TestHandshakeWaitsBehindOneHandshakeOfEachOtherHost`. `TestKnownIssueFloodFromManyHostsDelaysAPeer` shows what is open.
