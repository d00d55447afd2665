# Shard repair

**Status:** In force.

**Problem.** A Byzantine producer shows its block to just enough signers, and Byzantine relays drop honest shards in a region that they dominate.
The other nodes learned of such a block only when another cited it, and then pulled it whole from one holder, which could stall. In the prototype of
acknowledged citations, removing repair raised the worst 10 s of `sync-threshold-regional` from 10.8 to 20.8 s. That prototype's messages had no encoding, and no shard could be false.

**Options for authenticating a shard.** Only the last was built. The costs of the others are reasoned.

| Option | Cost |
|---|---|
| Decode, check the body's hash, and try another subset on failure | Exponentially many subsets with a Byzantine third |
| A decoder that corrects errors | Needs every honest signer's shard, but a cited block has only f+1 honest holders |
| The producer signs a root over the signers' shards | A new header field, one more encoding of every block, and the producer can code inconsistently |
| Each signer codes the block itself and sends its root | One encoding per signer, only for a requested block |

With the last option, f+1 equal roots include an honest one, so every shard under that root is right. A requester decodes once, and that
succeeds. A Byzantine signer costs it at most two hashes of a shard and two signature checks per requested turn.

**Measured.** Encoding a block of 1.5 MB and hashing all shards takes 6.5, 7.1, 12.7 and 11.1 ms for 20, 50, 100 and 400 signers
(`BenchmarkEncodeShard`, one run on a loaded 2.8 GHz core). The simulator charges 15 ms.

**Budget.** An honest node in a dominated region can need every block, so no count of requests separates it from a Byzantine one. The limits are therefore one
shard per peer and block, and a third of the uplink: half in equal claims, and half shared. False requests can exhaust only the shared half. These shares were not tuned.

**Wrong guess.** The header was kept out of the coding for fear that one block could have several signatures, and so several roots. A block's hash covers its
signature, so it cannot. The header stayed outside, because it authenticates a shard's size and turn before the shard is stored.

**Not tried.** Asking only some signers first. A requester now downloads up to three times the block.
