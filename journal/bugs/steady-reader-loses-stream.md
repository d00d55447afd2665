# The node closes the event stream of a consumer that reads slowly (open)

**Found by** an independent tester (a model), testing the clients.

**Symptom.** A consumer with a backlog read 20 to 200 events per second without a pause, and the node closed its stream after 31 s. At 1,000 per second it stayed open.
No event is lost if the consumer reconnects from its cursor, as the Go client does. By the code, a page of many megabytes has the same limit.

**Cause.** The deadline of 30 s covers a whole write, which has up to 2 MiB. Linux also wakes a blocked writer only once a third of its send buffer is free.

**Failed attempt.** `BoundedWriter.Write` wrote parts of 64 KiB, each with a new deadline. On real nodes that kept the stream at 200 events per second, and still lost it at 20, 50 and 100.
Those rates would also need a small send buffer or `TCP_NOTSENT_LOWAT`, which was not tried. Small writes would undo [the large ones](../measurements/plain-members-at-scale.md) with which a busy node keeps up over HTTP/2,
and a slow reader could hold a response's memory for hours.

**Test.** `TestLargeWriteStillTimesOutWhileItsClientReads` expects the failure of the first cause.
