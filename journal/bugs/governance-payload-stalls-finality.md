# Invalid governance votes stalled every node

Found by an independent tester (a model), reviewing the code. The reproducer is `governance-payload-stalls-finality`.

**Symptom.** One burst of 64 KiB votes from a member without a role delayed other members' payments by 30 to 45 s.

**Cause.** Each `{}` in a list became a whole member, which was encoded again, on the consensus goroutine. Quotas counted only bytes.

**Fix.** Decoding stops at the first list item that is shorter than its canonical encoding, which changes no outcome. That was not enough:

| Payload of 64 KiB, ms on a saturated machine | Before | After |
|---|---|---|
| Empty members | 244 | 1 |
| Empty issuers in one currency | 60 | 72 |
| Numbers as memo keys; as names | 39; 34 | 38; 40 |
| Canonical updates; canonical names | 49; 14 | 82; 21 |

A canonical payload cannot be refused early. So producers also give governance payloads a quota of their own: 512 KiB each per sender, which they together
refill at 64 KiB/s.

**Cost.** Lists of objects are decoded twice.

**Open on versions 1 and 2.** A Byzantine producer can fill its own blocks with such payloads, many colluding members multiply the quota, and version 1 has no quotas.
That needs a rule of the ledger: charge each governance operation's bytes to a limit per member and chain block before it is decoded, and reject the excess.

**Tests.** `TestListOfIncompleteItemsIsRefusedAtItsFirstItem`, `TestGovernancePayloadsHaveAQuotaOfTheirOwn`, `BenchmarkDecodeActionOfMaximumSize`.

## Protocol version 3

The ledger charges each payload before it decodes it: to a bucket of 1 MiB that all members share and that refills at 128 kB/s, or else to one of 16 KiB per member.
At the worst measured rate, 43 ms per 64 KiB, that is 0.7 s at once and 8% of a core after that. Each colluding member adds 11 ms once.

A limit per member and chain block was rejected: it must admit one action of 64 KiB, so 133 members would take 6 s per chain block. A shared limit alone would let
one member block every vote, including those for its suspension.

**Cost.** While a member keeps the shared bucket empty, actions above 16 KiB are rejected until it is suspended. So is a part of the votes if hundreds of members vote for a large change within seconds.

**Tests.** `TestInvalidPayloadsAreLimitedBeforeTheyAreDecoded`, which also shows that version 2 decodes every payload. No script runs a Byzantine producer with such payloads.
In one run each with a patched lab producer, one of four, that put 28 payloads of 64 KiB into each block, the slowest transfer took 22 s on version 2 and 0.8 s on version 3.
