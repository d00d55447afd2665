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

**Open.** A Byzantine producer can fill its own blocks with such payloads, many colluding members multiply the quota, and version 1 has no quotas.
That needs a rule of the ledger: charge each governance operation's bytes to a limit per member and chain block before it is decoded, and reject the excess.

**Tests.** `TestListOfIncompleteItemsIsRefusedAtItsFirstItem`, `TestGovernancePayloadsHaveAQuotaOfTheirOwn`, `BenchmarkDecodeActionOfMaximumSize`.
