# A lying third with large blocks exceeds 12 s on slow links (open)

**Found by** [measurements of the coordination](../decisions/consensus/coordination-on-real-links.md#on-the-machines).

**Cause.** Every signer must fetch the liars' full blocks until those are demoted, which fills a link of 150 to 250 Mbit/s.

**Partly fixed.** One late block now demotes a signer that casts no votes. With and without that rule, `echoed-threshold` on 16 signers, 150 Mbit/s and 5% loss exceeded 12 s in 1 of 25 simulated runs.
On 20 signers, the fourth seed takes 12.06 s. A limit on the bytes that are fetched per producer was not tried. The guarantees require 1 Gbit/s of a signer.

**Test.** `TestKnownIssuesStillShow/large-attack-fills-slow-links`.
