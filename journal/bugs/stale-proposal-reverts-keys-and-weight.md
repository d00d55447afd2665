# An old proposal reverted a later key or quota weight

**Found by** an independent tester (a model), testing the operator's procedures.

**Symptom.** Votes for an open `--replace-keys` ended a later revocation of the payment key, and votes for `--quota-weight` reverted a later weight.

**Cause.** `replaced_hash` covers only roles, issuers and parameters.

**Fix.** In protocol version 3, the state records the position of the last write of each key, address and weight while a proposal is open, and a vote that would overwrite a later
write is rejected. For a proposal of an earlier version, nodes compare the configuration of its epoch with the current one, and refuse the vote. `list` shows either.

A change of the administration key overwrites what the member wrote by itself, since a thief could otherwise void it with any update. It does not overwrite a later vote.

Extending `replaced_hash` was rejected: it cannot tell a thief's update from a vote, the released commands would not set it, and open proposals have the old value.

**Cost.** On versions 1 and 2, only nodes check: a vote that is in flight with the later change, or passes an older node, still counts, and a replacement of the administration key also overwrites a later vote.

**Tests.** `TestProposalCannotOverwriteALaterKeyAddressOrWeight`, `TestNodeRefusesVotesThatRevertALaterKeyInEveryVersion`.
