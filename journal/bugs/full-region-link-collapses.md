# A load above what a link between regions carries collapses the throughput (open)

**Found by** an independent tester (a model), testing the core on real packets. Release 0.4.0 does the same.

**Symptom.** Seven signers in two regions share a link of 8 Mbit/s per direction, which carries 384 small transfers/s. At 480/s, 58 to 148 become final per second, with 19 to 24 s without a checkpoint.
Nodes alternate between refusing and accepting everything. It showed in five of five runs, all on a busy machine. The link is far below the advised rates, so the 12 s do not apply.

**Cause.** Not traced, and no fix was tried. A node measures only its own uplink, and this bottleneck is shared by several nodes and affects only some of their paths.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/full-region-link-collapses` expects less than 60% of the offered rate. The tester's script required less than half, and 12 s without a checkpoint.
