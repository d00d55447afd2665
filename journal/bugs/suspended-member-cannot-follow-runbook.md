# A suspended member could not follow the runbook for a stolen administration key

**Found by** an independent tester (a model), testing a bank's daily use.

**Symptom.** After the suspension in step 1, `withdraw`, `update` and `revoke-payment-key` failed.

**Cause.** A suspended member has no authority, and the runbook reinstated it last.

**Fix.** The reinstatement is now step 2, after the replacement of all tokens, which the thief could have created through a secondary. The runbook also names the effect of a new memo key on payment files.

**Test.** `TestRunbookReinstatesBeforeTheMemberActs` checks the order. The tester's script runs the steps.
