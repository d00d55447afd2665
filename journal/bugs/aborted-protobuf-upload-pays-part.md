# A protobuf upload that broke off behind HAProxy paid the rows that had arrived

**Found by** an independent tester (a model), testing the packaged services.

**How it showed.** A client streamed 40 of 100 transfers without a `Content-Length` and reset its connection. All 40 became final.

**Cause.** A protobuf list has no terminator, and HAProxy 2.6 ends an aborted upload toward an HTTP/2 server as if it were complete.

**Fix.** Every protobuf body needs a `Content-Length`, and gets 411 without one. The Go client then sends JSON, which covers a proxy that drops the length.

Refusing only on HTTP/2 would have kept direct chunked uploads working. It was rejected because a second proxy can turn the forged end into a proper last chunk. Changing the packaged configuration would not have protected installed copies.

**Cost.** A program that streams protobuf in chunks must state the length or send JSON.

**Test.** `TestProtobufBodyWithoutALengthSubmitsNothing`, on all seven routes, and `TestClientSendsJSONThroughAProxyThatDropsTheLength`. The reproducer passes.
