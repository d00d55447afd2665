# A pacs.008 of one transaction paid twice under a new UETR while it was pending

**Found by** an independent tester (a model), testing a record of clients' requests. It is a rest of [file-with-new-ids-pays-twice](file-with-new-ids-pays-twice.md).

**Symptom.** A message got 202, and was resent at once with the same `MsgId` and a new UETR. Both copies paid. Once the first was final, the second was refused.

**Cause.** The only row of a file without a reference had the zero origin, so that equal single payments could pay at once. The search by `MsgId` sees only final entries.

**Fix.** Every message has an origin from its UETRs. At one node the later copy [waits for the earlier one](concurrent-files-reject-separate-payment.md), and is then judged by its `MsgId`. Across nodes, execution rejects it.

**Cost.** A separate payment with the same identifiers, customers and amount gets 429 until the first is final, or `AM05` if the two are in transit at different nodes.

**Test.** `TestMessageWithANewUETRIsNotPaidWhileTheFirstOneIsPending`.
