# The steps for a compromised secondary left two secrets that paid

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** After `remove-secondary` and new payment and memo keys, the machine's copy of the root token and a token that it had created each paid 400,000 USD.

**Cause.** The procedure omitted both, and so did the one for a compromised primary.

**Fix.** The runbook has one procedure for any compromised machine, with the commands that replace the root token and revoke every named one. Revoking a node's tokens with its removal was rejected: most removals are routine and would stop payments, and a compromised node can forge a token's origin.

**Tests.** `TestNoTokenOfACompromisedSecondaryOutlastsTheRunbook` runs the runbook's commands on real nodes. The reproducer, which follows the manual, gets 401 for both.
