# With twice as many signers as producers, packet loss demotes honest producers (open)

**Found by** an independent tester (a model), testing the latency fixes. It is a regression of the fix of [lying-signers-hold-most-producers](lying-signers-hold-most-producers.md).

**How it showed.** No node lied. With 13 signers, 6 producers and 5% loss on TCP, real nodes took 20.8 s with 85 refusals, and 13.0 s. Release 0.4.0 took 5.9 and 7.6 s. In the simulator, networks in which every signer is a producer are unaffected.

**Cause.** Where most producers can be faulty, the counts of late blocks start early, one late block demotes a producer without recent votes, and the threshold follows the best third of the producers.

**Partly fixed.** One late block now demotes only a producer that finalizations lack. The real case then took 7.6 and 6.0 s.

**What is left.** With 22 signers and 11 producers on `harsh`, seeds 7700 to 7703, the simulator takes 11.5 to 11.9 s with 5% loss on TCP, and 9.1 to 13.7 s with a crashed third and 1% loss. Release 0.4.0 takes 6.5 and 5.2 s.

**What failed.** [A threshold that follows the worst third](honest-producers-get-demoted.patch) ends these cases, but two attacks of an existing test then take 12.2 and 14.0 s.
Undoing the whole fix brings back a stall of 51 s, so it stays.

**Test.** `TestKnownIssuesStillShow/honest-producers-get-demoted`.
