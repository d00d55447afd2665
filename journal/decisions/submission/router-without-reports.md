# The router without reports

**Status:** In force.

**Problem.** The router took its urgency from the reports of late producers, the packet-loss mode and the coordination. Acknowledged citations remove the first two,
so it must rely on what it sees itself.

**Choice.** A failed small message always goes to four producers, unless links are tight or honest blocks confirm an overload. With two, the prototype reached
16.5 s on 100 nodes. A batch is also resent once the blocks of four rounds later bypass its block.

**What failed.** Four copies were exempt from the rule that skips the nearer half of the producers. Once every resend had four,
`TestResendPassesOverNearFaultyProducers` failed: 16 near producers with private blocks got all copies for 12 s. Half of the copies now skip the nearer half.

Removing the reports from the router before removing the quarantine was a mistake. Routers then sent batches to falsely quarantined honest producers, and
`false-region-voting` on 20 nodes took 15 to 17 s.

## Reports of full links

A Byzantine third and one honest producer with a full link made every router assume saturation, and then refuse transfers at a latency of about 4 s.
Requiring a majority always would detect a real overload later, and let a Byzantine third hide one that affects under three quarters of the honest producers (reasoned).
A third therefore still suffices if the node sees delayed blocks itself, or blocks take half of what its own link could carry. Otherwise it takes a majority.
`TestSaturationNeedsMostProducersOrAThirdAndOwnEvidence` fails without that. The reported queue delay still lengthens resend timeouts on a third's word.
