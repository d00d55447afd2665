# Bug: network-change-is-slow

**Found by** an independent tester (a model), testing real TCP and the core.

**Open, with no test, and no fix was tried.** [One entry](bug-crashed-third-with-real-loss.md) has the figures and causes of the step in the delay and of the healed split, and [another](core-leads.md) those of the node with one link.
