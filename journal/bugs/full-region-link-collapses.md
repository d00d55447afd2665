# A load above what a link between regions carries collapses the throughput (open)

**Found by** an independent tester (a model), testing the core on real packets. Release 0.4.0 does the same.

**Symptom.** Seven signers in two regions share a link of 8 Mbit/s per direction, which carries 384 small transfers/s. At 480/s, 58 to 148 become final per second, with 19 to 24 s without a checkpoint.
Nodes alternate between refusing and accepting everything. It showed in five of five runs, all on a busy machine. The link is far below the advised rates, so the 12 s do not apply.

**Cause.** Not traced, and no fix was tried. A node measures only its own uplink, and this bottleneck is shared by several nodes and affects only some of their paths.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/full-region-link-collapses` expects fewer than 288 final transfers/s, which is 60% of 480. The tester's script required less than half, and 12 s without a checkpoint.
It first offered 480/s, but in one of five further runs the link carried all of that for 220 s, so the bug did not show reliably. It now offers 720/s, with the same threshold, and showed the bug in six of six runs on a busy machine.
Without the link's limit, that load was carried in full, so the CPU is not the cause. A fix must also pass with the arguments `8 480`.
