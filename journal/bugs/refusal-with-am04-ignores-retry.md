# The retry of a transfer that was refused with AM04 did nothing

Found by an independent tester (a model), testing earlier leads. The reproducer is `refusal-with-am04-ignores-retry`.

**Symptom.** It got 200 with the old rejection, and so did a look-up with `retry_of`.

**Cause.** A reserved transfer admits no retry, and the node ignored a `retry_of` that could not apply.

**Fix.** Such a `retry_of` gets 422, and the look-up 404. The manual states that `decision_position` tells the two cases apart.

**Cost.** None.

**Tests.** `TestRefusalWithTheReasonOfALackOfFundsAdmitsNoRetry`.
