# With a secondary node, a large request through nginx never completed on a slow link

**Found by** an independent tester (a model), testing the client's fixes. The client of release 0.4.0 fails too.

**How it showed.** nginx had HTTP/2 and its default request buffering, and the link 1 Mbit/s with a queue of 1.5 s. Each attempt with 1,000 rows of 2 KB was canceled after about 13 s, in both runs.
The request takes 20 s without a secondary node, or with a queue of 100 ms. With the documented unbuffered setting at 0.5 Mbit/s and 300 ms, the second attempt succeeded.

**Probable cause.** nginx sends no frame while it buffers a body, so the client pings after 2 s, and the ping waits behind that body for longer than its timeout of 4 s.

**Fix.** Once a body of 64 KiB or more has lost its connection to a ping, such bodies use the configured transport for 10 minutes, as they do without a secondary node. Small requests keep the frequent pings, and no longer wait behind them.

**Cost.** The first attempt is still lost. In those 10 minutes, a large request leaves a dead connection after 15 s instead of 6.

**Test.** `TestLargeRequestCompletesIfItsPingWaitsBehindItsBody`, whose server pauses its reads. The fix was not run against nginx on a slow link.
