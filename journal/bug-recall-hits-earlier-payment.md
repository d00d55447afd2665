# A camt.056 for an expired payment recalls an older one

Suspected by an independent tester (a model), and then reproduced. It is open; the reproducer is `recall-hits-earlier-payment`.

**Cause.** The index of `EndToEndId`s has only entries with a position. The search therefore finds one match, the older payment, and sees no ambiguity.

**Not built.** It needs an index of the references of expired attempts.
