# A stall reversed every tentative event every 3 s

**Found by** an independent tester (a model), testing the fixes of the clients.

**Symptom.** In a stall of 50 s, the Go client gave 260 to 280 reversals for 20 transfers. Release 0.2.0 gave 20.

**Cause.** The stream reconnected periodically while its node was not current, and each reconnection reverses the tentative events.

**Fix.** The periodic reconnection is suspended while the stream holds a tentative event.

**Cost.** Such a stream, if it connected to a node that was not current, stays there until the load balancer closes it, as in 0.2.0. The packaged HAProxy configuration does so.

**Tests.** `TestStallDoesNotRepeatTheReversalOfATentativeEvent`.
