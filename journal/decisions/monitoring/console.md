# The console's data

**Status:** In force.

The DAG belongs to the consensus goroutine, and the page must cost nothing while nobody looks.

Publishing a graph with every status, ten times a second, would cost 1.5 ms/s on every node at the measured 0.15 ms per
walk, and 28 ms/s at 30 blocks per slot. Streaming block events would make the browser repeat the coloring. Instead a
request passes a function to the consensus goroutine, the walk stops at 512 blocks, and viewers share its result for 200 ms.

Only the latency history is recorded without a viewer, so that an operator who opens the page after an alert sees what
happened. It first counted every block; one producer that withheld blocks then caused spikes to nearly 4 s at a median
of 0.84 s. It now counts only blocks with operations.
