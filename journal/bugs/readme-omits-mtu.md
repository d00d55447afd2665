# The README's latencies did not state their MTU

**Found by** an independent tester (a model), testing the documents.

The figures were measured at an MTU of 60,000, which only docs/performance.md said. The README now states it beside them, with the release
that was measured. It is a change of wording, so it has no test.
