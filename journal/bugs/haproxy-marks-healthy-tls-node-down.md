# HAProxy took a healthy node with a slow TLS handshake for down

**Found by** an independent tester (a model), testing the edits of tests. A test had been given longer timeouts than the packaged file.

**Symptom.** A node whose handshake took 500 ms never passed a check.

**Cause.** HAProxy limits a check's connection and handshake to the check's interval, which was 400 ms.

**Fix.** With TLS, the interval is 1 s, which equals the timeout for the connections of requests. A node that is down is still checked every 400 ms.

**Cost.** By the configured times, a hung node with TLS is noticed after up to 3.1 s instead of 1.3 s, and a stopped one after 1.1 s instead of 0.5 s. The manual's limit is 5 s.

**Tests.** `TestNodeWithASlowHandshakeStaysUp`. `TestOnlyANodeWithItsHostInItsCertificateGetsRequests` runs the unmodified file again.
