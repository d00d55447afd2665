# Headers, unread bodies and earlier rows exhausted a node's memory

**Found by** an independent tester (a model), testing the fixes of the API's memory budget.

**Symptom.** A token that may pay 1 USD took its node beyond 2 GiB. The table has the peak resident size in MiB, of one run each without a memory cap. A run stops at 2,600.

| Requests | Before | After |
|---|---|---|
| 3,000 waiting look-ups over HTTP/2, each with a body of 1 MB | 2,632 | 600 |
| 6,000 barriers over HTTP/2, each with such a body | 2,067 | 626 |
| 7,000 waiting look-ups over HTTP/1.1, each with 4,100 empty header fields | 2,618 | 1,156 |
| 2,000 cancellations of one file of 20,000 rows | 2,604 | 612 |
| 3,000 messages of one transaction under that file's reference | 1,598 | 499 |
| 6,000 lists over HTTP/2 that wait for a CPU permit | 1,175 | 774 |
| 250,000 small look-ups on 1,000 HTTP/2 connections | 2,621 | 1,316 |
| The first six kinds, and ID lists, on 3,000 connections at once | 2,457 after the first three fixes | 1,783 |

**Cause.** The budget charged only what a handler read from the body. `net/http` buffers 1 MiB of each HTTP/2 stream ahead of the handler, and keeps the header map until it returns.
A reference's manifest, not the request, decides how many rows are read.

**Fix.**

- A route without a body closes an HTTP/2 body at once, and a list is charged for its receive buffer.
- Each header field or declared trailer beyond 64 costs 160 bytes.
- `paymentfile.RowReserver` reports the rows of earlier runs before they are read. A message is charged for them as for its own. The file cancellations of one token share 100,000 rows.
- An HTTP/2 stream counts toward the 4,096 unhandled ones until its admission or its first write. No limit covered the handlers before that point.
- One token looks up 16 ID lists at once. Beside 17,500 lists with memos, another token then completed 33 payments in 25 s instead of 5.

**Rejected.** Charging a cancellation to the token's memory would refuse it while the large message that it should stop is in progress.

**Cost.** A token's 101st concurrent file cancellation gets 429, as does a second one beside that of the largest file. About 160 lists of 1 MB, or of unknown length beyond 64 KiB, can be uploading over HTTP/2 for each token.
The first version also charged that much for [small lists of unknown length](small-lists-without-length-refused.md).

**A second round** profiled the mix of all kinds, with two cores for the node on a shared machine. It peaked at 1,604 to 2,232 MiB in six runs, and 41% of the live heap was header maps, many of them of refused requests whose responses waited for the client.
A request with more than 128 fields now gets 431 after all, and frees them first. The mix then peaked at 1,586 and 1,411 MiB. The profile also showed [a convoy at the clock](clock-readers-form-a-convoy.md), and the member's rate [has a reserve](one-token-takes-member-capacity.md) for other tokens.

**Unfinished headers** need no token, and reach no handler. HTTP/1.1 connections with 4,100 fields each took a node beyond 2,600 MiB. The session now counts a header's lines as they arrive, and responds with 431 beyond 160.
16,000 such connections then gave 158 MiB, in one run. The count misses up to 4 KiB that arrive together with an earlier request. The test is `TestUnfinishedHeaderIsRefusedOnceItHasTooManyLines`.

**A third round** gave the node four cores of an overloaded machine, without a memory cap. The mix peaked at 1,990, 2,311 and 2,054 MiB. In a profile, 41% of the live heap was encoded responses to ID lists.
The limit on unread responses counts their length instead of their capacity, and only once their handler has the connection table's mutex. Such a response is now charged to its token's memory before its permit is released,
so a look-up can get 429. The mix then peaked at 1,609 and 1,578 MiB, and the node still fell 12 s behind and refused another token's payment. The test is `TestUnreadIDListsAreChargedToTheirToken`.

Over 8,000 handlers waited for that mutex. Atomic counters in `CanWait`, `BeginRequest` and `EndRequest` only moved the queue to `beginWrite`, the access log and the timelines, in one run, and were removed.

**Open.** That mix still leaves another token's payments without a response, and the node falls behind. Each kind alone does not. Half of the CPU time goes to the collector, and a quarter to `net/http`, which parses a request before its token is known.
Limiting the new streams of a token's connections to 2,000 per second after a refusal for its share changed nothing in two runs, and was removed.
The script `check-uncharged-memory.py mixed` shows it, with peaks of 1,660 to 1,685 MiB in three later runs on two cores. Its verdict depends on the machine's speed, so `TestKnownIssueLookupsOfOneTokenHaveNoCPUShare` shows only the cause.

**Tests.** `TestRequestWithTooManyHeaderFieldsIsRefusedWithoutThem`, `TestHTTP2BodyIsDiscardedBeforeAHandlerThatDoesNotReadIt`, `TestListIsChargedForItsHTTP2ReceiveBuffer`, `TestHeaderFieldsAreChargedWhileTheHandlerRuns`,
`TestEarlierRowsOfAReferenceAreReservedBeforeTheyAreRead`, `TestFileCancellationsOfOneTokenAreBounded`, `TestStreamCountsAsUnhandledUntilItsHandlerWrites`,
`TestIDListWaitsBehindTheOthersOfItsToken`, and the script `check-uncharged-memory.py`.
