# A compromised node makes its member's other node fail its readiness (open)

**Found by** the author (a model) of the [readiness rule](../decisions/submission/readiness.md), from the code.

**How it shows.** The node reports a checkpoint age of zero. The honest one then counts as lagging, and the load balancer sends new requests to the compromised one. The honest node refuses nothing.

**Why it is open.** A certificate in the report proves that a checkpoint exists, but not when its sender had it, and a late report must count as an honest one on a slow link.
A lower bound on the reported age would have to cover an idle network's 2 s between checkpoints, which delays every real failover by about a second. Neither was built. Stopping or removing the machine, as the runbook says, ends it.

**Test.** `TestKnownIssueFalseAgeReportFailsReadiness`.
