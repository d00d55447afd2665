# Malformed HTTP/2 requests with a token took gigabytes

Found by the author (a model) of [the fix for unread responses](unread-http2-responses-exhaust-memory.md). The reproducer is `token-malformed-http2-exhausts-memory`.

**Symptom.** Connections that presented a read token once, and then sent 249 malformed requests with a flow control window of 0, took 3.5 GiB.

**Cause.** net/http responds to those without the handler, and keeps a goroutine until the response is read. No limit saw them.

**Fix.** The server counts each stream from its HEADERS frame until it reaches the handler. Beyond 4,096 in total, a connection with two such streams is not read
until one of them does, and is closed after 5 s. A burst of valid requests thus only waits for its own goroutines.

| Option | Verdict |
|---|---|
| Count streams through the connection's context | net/http wraps it. |
| Limit the connections with open streams | Waiting payments need hundreds. |
| Close a connection as soon as the total is exceeded | A burst of valid requests can exceed it before their goroutines run. |
| Pass a wrapped connection to `x/net/http2` | That server is deprecated. |
| Terminate TLS in the listener, and read the frame headers | Chosen. |

**Cost.** Two uncontended locks per HTTP/2 request. The listener repeats net/http's handshake timeout, and its response to a request without TLS.

**Tests.** `TestStreamsThatReachNoHandlerAreBoundedAndBlockNoOtherClient`, `TestStreamAtTheLimitWaitsForAHandlerOfItsConnection`,
`TestStreamCounterPassesItsInputAndCountsOnlyHTTP2Streams`, `TestTLSServerNegotiatesBothProtocolsAndExplainsARequestWithoutTLS`.
