# pauses-move-ledger-time-forward

It shares its cause and its fix with [pause-steps-time-back](pause-steps-time-back.md), whose entry has its finder, how it showed, and its tests.

**Tests of the shared fix.** `TestProbesThatWaitedInASocketMeasureNothing`, `TestPausedHandshakeSetsABoundedRoundTrip`, `TestSamplesWithinTheirErrorBoundCauseNoStep`.
