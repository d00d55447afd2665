# An agent's BIC overruled its clearing ID

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `disagreeing-clearing-id-paid`.

**Symptom.** A transaction was paid although the clearing ID was another bank's.

**Cause.** A clearing ID that matched no member was ignored.

**Fix.** It is refused if the BIC's member has another number in that system, or if it has no system and is another member's number.

**Cost.** A member's other sort codes are refused beside its BIC.

**Tests.** `TestBICAndClearingIDMustAgree`.
