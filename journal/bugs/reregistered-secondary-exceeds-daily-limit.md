# A secondary that was registered again let a token exceed its daily limit

Found by an independent tester (a model), checking a record of clients. The reproducer is `reregistered-secondary-exceeds-daily-limit`.

**Symptom.** A token paid its whole limit at the only node, and half of it again at a former secondary that returned on the same day with its tokens directory.

**Cause.** [An earlier fix](removed-secondary-keeps-daily-share.md) gives a removed node's share to the others. A node withheld its share only from tokens that were older than its store.

**Fix.** A store that is older than its node's registration on the ledger counts as new, also for the tokens that it knew. A rotation of the identity key or a promotion is no registration.

**Cost.** Such a node gets its share of existing tokens on the next day.

**Test.** `TestNodeThatIsRegisteredAgainGetsItsDailyShareTheNextDay`. The reproducer gets 403.
