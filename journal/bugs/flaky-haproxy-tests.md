# Two HAProxy tests depended on the first health check

**Found by** a model that repeated the package on saturated cores. The configuration is not at fault.

**Symptom.** `TestNodeWithASlowHandshakeStaysUp` got an empty response in 2 of 114 runs. In one of them, `TestRefusedConnectionIsRedispatchedToTheOtherNode` also got 502.

**Cause.** HAProxy starts a server as up, but takes it down if only its first check fails. It returns after ten checks, and both transitions close sessions.
So a pause of 500 ms in the first second, when all tests start their proxies, could close a request that must succeed. An injected pause failed the first test in 5 of 22 runs.
The 502 was not reproduced in 900 repetitions or by injection, and the same pause is only its probable cause.

**Fix.** Both tests first wait for 12 checks per server. Their assertions are unchanged. With the injected pause, the first test passed 22 of 22 runs.
It still fails without `inter 1s`, and the second fails with the configuration before commit 9d114012.

**Wrong guess.** A forked child process can keep the closed listener open until its exec. A copy of the descriptor gave no 502, and caused failures only if it stayed open for over 200 ms.
