# Bug: pause-steps-time-back

**Found by** independent testers (models), testing the core and following earlier leads.

**Symptom.** After a pause, a node stepped its time by half of the pause. Staggered pauses moved ledger time ahead of every clock (`pauses-move-ledger-time-forward`), and one unanswered request stopped a catch-up for three times the pause (`catch-up-waits-three-pauses`).

**Cause.** A probe that waited in a socket counted as a round trip of the pause. It gave a clock offset without its error bound, and request timeouts without a limit.

**Fix.** The transport's filter is the only source of round trips. It counts a sample above 2 s as 2 s without an offset, whether a pause, a handshake or a lying peer caused it. The clock gets each sample's error bound, and steps only for what exceeds it. A probe's two readings are taken in the order that turns a pause between them into round trip.

Discarding such samples was rejected: a congested link would keep its earlier, short timeouts.

**Cost.** A request to a silent peer can still take about 6 s.

**Tests.** `TestProbesThatWaitedInASocketMeasureNothing`, `TestPausedHandshakeSetsABoundedRoundTrip`, `TestSamplesWithinTheirErrorBoundCauseNoStep`.
