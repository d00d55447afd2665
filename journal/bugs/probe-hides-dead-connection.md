# A client with a secondary node stayed on a dead connection

**Found by** an independent tester (a model), testing the fixes of the Go client.

**How it showed.** A proxy dropped the data of the one HTTP/2 connection that carried the payments. The next transfer took 15.2 s, and 1.3 s with the client of 0.4.0. A transport without pings keeps that connection until TCP closes it.

**Cause.** The fix of `own-upload-looks-like-lag` moved the probes to another connection, where they succeeded.

**Fix.** With `SecondaryNodes`, requests use a copy of the transport that sends a ping after 2 s without a frame, and closes the connection 4 s later. A large transfer causes no ping, since data or window updates arrive throughout.
A second probe on the requests' connection was rejected, because it cannot tell a dead connection from a slow upload.

**Cost.** The transfer now takes 6.4 s. Such a client shares no connections with other users of its `HTTPClient`, whose `CloseIdleConnections` does not reach them.

**Test.** `TestCallLeavesASilentConnectionWhoseNodePassesItsProbes`. The reproducer of `own-upload-looks-like-lag` still passes.
