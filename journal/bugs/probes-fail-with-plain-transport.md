# Every probe failed with a zero `http.Transport` behind a proxy

**Found by** an independent tester (a model), testing the fixes of the Go client.

**How it showed.** With `HTTPClient: &http.Client{Transport: &http.Transport{}}` and HAProxy terminating each node's TLS, a call stayed at the paused primary until its deadline of 20 s. The client of 0.4.0 moved to the secondary in 1.2 s.

**Cause.** The fix of `own-upload-looks-like-lag` clones the transport. A transport that enables HTTP/2 by default gives its clone the ALPN name `h2`, but not the protocol. The clone then sent HTTP/1.1 on an HTTP/2 connection. A node accepts that, so it showed only behind a proxy.

**Fix.** The clone gets `ForceAttemptHTTP2` if the original uses HTTP/2. It costs nothing.

**Test.** `TestProbeSucceedsWithATransportThatUsesHTTP2ByDefault`.
