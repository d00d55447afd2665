# Trusted checkpoints, and joins beside retired keys

**Status:** In force.

## The problem

Release 0.1.0 verified everything from the genesis file, so a consensus key kept its power after its retirement. The only
defense was a sentence in the manual: destroy old keys. Three tests showed that it was worse than that sentence admitted.

- **A join needed only a third of the old keys.** It took its epochs from one random peer. If that peer claimed an ended
  epoch, the node ignored the honest offers of the later epoch as unverified, and counted the others. Two of four retired
  keys installed doubled balances in about half of 30 joins. No checkpoint commits to balances, so nothing noticed later.
- **The audit compared only the last certificate with its replay.** Later signers could rewrite an earlier epoch,
  although the export carried that epoch's genuine last certificate.
- **It compared epoch numbers, not configurations**, so an outgoing committee could name its own successor.

## Which checkpoint to trust

| Option | Result |
|---|---|
| A ledger size and log root | Easy to read over the telephone. But it says nothing about keys: a receipt needs an online consistency proof, and a snapshot's balances do not follow from it. |
| An epoch number and configuration hash | Retired keys can end a forged history with the genuine next configuration. |
| The last checkpoint of every ended epoch (chosen) | Keys retire only at those points, so nothing more recent adds protection. `governance export-epochs` already wrote exactly this, and nodes already read it to find peers. |

So one existing file serves joins, receipts and audits, also when a node of 0.1.0 wrote it.

A receipt from within an ended epoch cannot be linked to that epoch's end offline. Refusing all of those would let any
member's change of address invalidate every older receipt. One is therefore accepted while its keys are a quorum of the
trusted last epoch. More than a third would prove one honest `finalize` vote, but one vote is not a finalization. The
cost: a receipt holds exactly a quorum, so one rotation among its signers suffices, and it then needs `receipt consistency`.

## The join

Asking every peer that claims a later epoch fixes the 30 joins. That alone is not enough: a round waits 2 s, and if only
the holders of retired keys respond in that time, nobody claims a later epoch. So a download also needs a quorum of the
other signers to report no later epoch, and one round to all other connected peers.

- The first version counted the joining signer in that quorum. It has lost its disk and knows nothing, so two of four
  retired keys sufficed again. Its vote recovery needs a quorum of the other signers anyway.
- Non-signers are asked only before a download. When a network is founded every node is undecided, and asking all would
  take 160,000 offers per round at 400 members instead of 40,000.
- Asking claimants one at a time would let 33 silent ones cost 33 timeouts of 5 s. Asking all at once would fetch the same
  configurations from each. The fan-out starts at 1 and grows eightfold after a round without progress: four rounds
  reach 400 peers. These figures are calculated, not measured.

## Votes in an epoch with a known end

After every node was restored to before the last epoch change, with `override-recovery`, the signers finalized in the old epoch, although
`epochs.trusted` held its end. We had assumed that the check in `Certificate.CollectSignatures` covered every finalization. But a signer
assembles its certificates from votes or reads them from its log, and neither passes that function. Nothing checked a signer's own votes.

| Option | Result |
|---|---|
| Refuse the override | Rejected. Signers with intact but old logs fork in the same way, as the test shows. |
| Apply the rule for certificates to votes | Rejected. It passes any checkpoint with a lower slot and size than the end, and a restored DAG can hold such a block that the real chain abandoned. |
| Cast no vote in that epoch | Rejected by reasoning. A faulty peer that alone holds the last certificate could show it only to the signers' snapshot services, and they would never finalize it themselves. |
| Vote only for the end itself or to skip a view, and check each certificate where the machine stores it | Chosen. |

The signer's status gives the reason. Giving up the later epochs remains the members' explicit decision, by the runbook. These tests failed before:
`TestRestoredSignersFinalizeNothingUntilTheyGiveUpTheLaterEpoch` on four whole nodes,
`TestSignerVotesOnlyForTheProvenEndOfItsEpoch`, `TestVotesOfOtherSignersFinalizeNothingBeyondTheProvenEnd` and `TestLoggedFinalizationBeyondTheProvenEndIsNotReplayed`.

## What remains

A replay runs forward, so retired keys can feed it a false prefix before it reaches the trusted end. Authenticating
backward would need all headers of the epoch first. Instead the node refuses every finalization that contradicts the
end, and stays `syncing` until it has reached the last proven epoch. Such a prefix costs a new start, not a wrong response.

Without an epochs file, a quorum of retired keys still deceives an empty node. No protocol can prevent that.
More than a third of the current signers can still attest false balances, until checkpoints certify snapshots.

## The exit status of `receipt verify`

It was 0 for a valid receipt of a rejection, and the integration guide took that as paid. An opt-in flag would have left
existing scripts unsafe, so the default is now `status=final`. That is still not "paid": the receipt of any other
payment passes. `--expect FIELD=VALUE` covers every field with one flag, and refuses the empty value of an unset variable.
