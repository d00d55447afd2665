# Small lists without a length used up a token's memory budget

**Found by** an independent tester (a model), testing the fixes of the API's memory budget. No release has this bug.

**Symptom.** The HTTP/2 client of Node.js sends no `Content-Length` by default. Of 500 concurrent lists of 10 transfers, about 800 KB in total, 275 to 341 got 429 in three runs. Release 0.4.0 accepted them all.

**Cause.** [The charge for an HTTP/2 receive buffer](uncharged-request-memory.md) took an unknown length for the whole stream window of 1 MiB, so 160 lists of any size filled the budget.

**Fix.** Such a list is first read up to 64 KiB, and charged as it arrives. If it ends there, no receive buffer can fill, and none is charged.

**Rejected.** A connection buffers 2 MiB at most, but a limit per connection would not help behind HAProxy, which opens one for each client.
Reading the whole first MiB raised the peak of `check-uncharged-memory.py h2-queued-bodies` from 922 to 1,171 MiB, in one run of 6 s each.

**Cost.** A defect in the first 64 KiB of such a list is reported once those or the whole body have arrived.

**Left.** Every list is charged 128 KiB for its read buffers, so about 1,280 of one token can wait for a CPU permit. Of 2,000 at once, 65 to 578 got 429 in three runs; release 0.4.0 accepted them all.

**Tests.** `TestSmallListOfUnknownLengthIsNotChargedForAReceiveBuffer`, and the script `small-lists-without-length-refused.py`.
