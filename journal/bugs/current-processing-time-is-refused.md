# A `BizPrcgDt` of the present moment was "in the future"

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** Ten of ten messages whose time was 0.2 s in the past got a permanent `DT01`.

**Cause.** The start time was compared with the last checkpoint's time, which lags by a second or two, and by up to 12 s while it is current.

**Fix.** If a start time lies within those 12 s, the plan waits until a checkpoint has reached it. That covers `FrTm` and a settlement date just after midnight. Comparing with the node's clock instead could pay before the stated time in ledger time.

**Test.** `TestMessageWaitsForAStartTimeThatItsCheckpointHasNotReached`. The reproducer passes.
