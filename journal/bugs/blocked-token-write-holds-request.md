# A request got no response while a write of the tokens hung

**Found** while fixing `blocked-outbox-write-stays-ready`, of which it was the remainder.

**Cause.** The request itself made the write, or waited for its mutex. Only later requests saw the fault.

**Fix.** A goroutine makes the write, and the request waits for it or for the monitor's signal after 4 s. It then gets 503. A hold that the late write stores counts as spent until the next write, which is the safe side.

**Test.** `TestBlockedWriteEndsTheRequestsThatWaitForIt`. Both transfers of the reproducer get 503.
