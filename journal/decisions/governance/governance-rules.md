# Governance rules of protocol version 2

**Status:** In force.

In version 1, one member could block an admission or a key recovery by registering a proposed key or address first, an old key file
restored a revoked key, and enacted changes could leave no fault tolerance. Nodes guard against most of that, but a guard binds only the
nodes that run it. The choices below were made by reasoning, and each has a test.

**Only an update without a vote proves possession.** The first design had every new key sign the genesis hash, the member and its
purpose. The attack, however, needs an action that one member can take alone; a copied key in a proposal needs two thirds of the votes.
Requiring proofs there would have invalidated every descriptor, which is made before its ledger is known, and every proposal that is open
at the activation.

**A retired key is refused only for its own member.** Refusing it for every member brought the attack back: memo keys cannot sign, so a
member could list any proposed key as its memo key. Another member that registers a retired signing key harms only itself.

**Retired keys come from the epochs.** A list in each member would enlarge every epoch transition, and a list in the state would lack the
keys retired in version 1. Every node keeps all epochs, so each epoch indexes the keys that it changed. My first attempt read only the
epochs that the node had finalized. Tentative execution can pass the ends of several epochs, so the result would have depended on timing.
The governance state now carries those configurations until the network knows them. They are not encoded, since a final state needs none.

**The new limits are relative.** A change is refused only if it makes a value worse than both the limit and its current value. Absolute
limits in `Validate` would have kept a weak version 1 configuration from activating version 2, or from changing anything afterwards.

**A change is validated by the rules of the epoch that executes it.** At first I validated by the resulting version. A version 1 proposal
that activated version 2 and repeated an address was then valid on new builds and invalid on release 0.1.0: a fork that one member could cause.

**Slack is half of the tolerated failures:** 84 of 100 signers, 6 of 7, 4 of 4. That lets 17 silent signers delay a change of the committee, so
removing signers that have not declared readiness needs only a quorum. Producers need two thirds, since one of them suffices for blocks.
