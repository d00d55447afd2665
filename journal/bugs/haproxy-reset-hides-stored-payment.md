# Behind HAProxy, the Go client reported a paid transfer as certainly refused

**Found by** an independent tester (a model), testing the clients and connectors.

**Symptom.** A transfer waited at the primary, behind the packaged HAProxy with TLS. The primary was paused or killed, and the secondary refused the ID for its share of a daily limit.
The call returned 403 without `IsInDoubt`, and the transfer became final: 77 of 140 calls with a pause, and 38 of 120 with a kill. With HTTP/1.1 none did.

**Cause.** HAProxy 2.6 resets a stream without a response header with `REFUSED_STREAM`, although it has forwarded the request. `net/http` then repeats the request by itself, so the client saw only the second attempt.
It does the same after a peer's `PROTOCOL_ERROR`.

**Fix.** Every submission passes through `sendRecordingRepeats`. If the transport gets the body again after it has written the request's header, the call is in doubt.

**Rejected.** Without `GetBody`, each graceful `GOAWAY` would use up one of the call's attempts, and a caller's own HTTP client could follow no redirect.
A doubt at every call of `GetBody` is too much: the transport also calls it if a connection has no free stream, before it has sent anything.

**Cost.** A refusal after a graceful `GOAWAY` is in doubt too, although that server has not processed the request.

**Tests.** `TestRefusalIsInDoubtAfterTheTransportRepeatedTheRequest` fails without the fix. `TestRewindOfAnUnsentBodyCausesNoDoubt` holds the other side.
With the fix, the tester's script had 11 paid and refused transfers among 120 calls, all in doubt.
