# A valid pipelined request got 431

**Found by** an independent tester (a model), testing the [limit on header lines](uncharged-request-memory.md), which caused it.

**Symptom.** A request with five header lines and an indented body got 431, at 5 of 50 offsets behind another request.

**Cause.** An earlier read had all of its header except the empty line. The counter took that for one before a request, and counted the body.

**Fix.** The limit applies only when `net/http` asks for more input, and the handler has ended the count by then. A header is read 1 KiB at a time, which bounds the excess.

**Rejected.** Ending the count at any empty line. `net/http` skips one after a `POST`, so a client could evade the limit.

**Cost.** An unfinished header can hold about 400 fields instead of 160.

**Test.** `TestBodyOfAPipelinedRequestIsNotCountedAsItsHeader`.
