# `update --secondary` published keys that the running secondary had not loaded

**Found by** an independent tester (a model), testing upgrades and governance.

**How it showed.** Both keys of a secondary were rotated without its restart. The update became final, and peers refused the node.

**Cause.** The check was skipped whenever both keys changed, because that may be a new machine.

**Fix.** It is skipped only if the update has a new address, or no state of that node is given. A rotation that is sent through the primary alone still looks like a replacement, and a secondary that matches no listed key still reopens as the primary.

**Tests.** `TestRotationOfBothKeysOfARunningSecondaryNeedsThemLoaded` failed before. In the reproducer, the secondary stays ready.
