# A removed secondary's handoff stalled after a key revocation

**Found by** an independent tester (a model), testing protocol version 3.

Its rounds exceeded what a retired key is granted, at growing intervals, and 952 of 3,000 attempts got no marker. It now sends 128 attempts per second. [The entry of the fix](removed-secondary-acknowledges-transfers.md) has the details.

**Test.** `TestFirstHandoffOfEachAttemptIsAdoptedAfterAChangeOfThePaymentKey`. Without the limit per round, the recipient takes 256 of its 600 attempts.
