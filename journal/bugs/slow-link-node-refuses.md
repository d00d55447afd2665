# A signer on a slow link refuses and delays payments (open)

**Found by** the measurements of [slow links](../decisions/network/slow-links.md).

**Symptom.** At 8,000 transfers/s, a signer with 45 Mbit/s falls behind. [On real packets](../measurements/cost-of-fixes.md#harder-cases-on-real-packets), release 0.4.0 took up to 20 s and refused nothing.
With the fixes, about 1% of the network's transfers were refused, and the p99 was 26 s in the only run in which refusals did not make it infinite.

**Why it is open.** No fix was tried, and the change since 0.4.0 was not traced. The payload alone takes 36 Mbit/s, and the manual advises 200.

**Test.** `TestSignerOnASlowLinkStillCausesRefusalsOrMissesThePromise`, an expected failure. The simulator shows the delay at 30 Mbit/s, and not at 45.
