# A long clearing system made statements invalid

Found by an independent tester (a model), testing payment files and ISO 20022. The reproducer is `clearing-system-breaks-schema`.

**Symptom.** `FEDWIRE` was written as a `Cd`, which holds 5 characters.

**Cause.** Every system was written as a code.

**Fix.** A longer one is `Prtry`. A clearing ID with an empty part is a plain `MmbId`, and an agent that is added to version 02 has `BIC`.

**Cost.** None.

**Tests.** `TestLongClearingSystemIsProprietary`, `TestClearingIDWithoutSystemOrNumberIsAMemberID`, `TestAddedAgentHasTheBICElementOfItsVersion`.
