# Capabilities, idle connections and DNS in the peer handshake

**Status:** In force. Nodes of release 0.1.0 are [no longer supported as peers](../governance/two-live-versions.md).

## Capabilities

Release 0.1.0 closes a connection on an unknown message type, and reads a hello of fixed size. So neither a new first message
nor a longer hello could announce anything. Spare bits in the random incarnation would have held a version but no set of types.
ALPN already negotiates: a new build offers wire versions 2 and 1, and TLS selects the common one in either direction without
another round trip. Version 2 appends the protocol version and a bit per message type.

The sender filters when it writes, not when it queues, because a queue outlives connections and the peer may return with another
build. `TestReleasedAndCurrentNodesFinalizeTogether` runs two signers of each build, so that no quorum forms without both.

## Idle connections

The listener accepted 512 handshakes at once and made the rest wait, so 520 connections that sent nothing delayed real peers by
the handshake timeout of 10 s. A shorter timeout or a higher limit only changes the number needed. A fixed limit per host breaks
members behind one address, and every lab network on loopback.

Now nothing waits to be accepted. Overflow closes the oldest pending connection of the host with the most. Connections without a
ClientHello have their own set, and take nothing from the rate limit, which exists to bound signatures. The set of started
handshakes exceeds the 1,280 connections of a producer among 1,000 members, so its restart evicts no honest peer. Hosts
[take turns](../../bugs/api-and-handshake-floods.md) at that rate limit.

## DNS

The dial timeout of 2 s covered the look-up, and a resolver waits 5 s for a silent nameserver before it tries the next. A separate
timeout alone would have added those 5 s to every reconnection. A dial now uses the last addresses and refreshes them in the
background. The price is one failed dial after a record changes.

## An idle lane that survived a partition

`TestSilentPeerIsDetectedAndReconnected` failed once under load, and in none of 90 repetitions of either build. The explanation came
from reading: a reply timeout closed the idle lanes only if the peer was not live at that instant. The unanswered write can precede
the partition by a heartbeat, and 4.5 s minus 1.5 s is less than the liveness timeout of 3.5 s. A new test forces that order and
failed in the same way. The peer now remembers the timeout, and closes the lanes when it stops being live.
