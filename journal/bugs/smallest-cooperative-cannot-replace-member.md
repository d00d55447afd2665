# A cooperative of four could not admit a successor

**Found by** an independent tester (a model), testing upgrades and procedures.

**Symptom.** With one of four members lost, `--admit` got "3 of 5 active members would be available", and a removal would leave three signers.

**Cause.** The guard counted the candidate as unavailable, although a member votes without a node.

**Fix.** With exactly four active members, one candidate counts as a voter. A larger cooperative can remove the lost member first. Counting a candidate at every size was rejected: two
admissions of absent members in a row would end governance.

**Cost.** If that candidate never votes and the lost member never returns, no proposal passes. Before, none that mattered did. Two of five members have then failed, which is beyond a third.
One proposal that admits the candidate and removes the lost member would avoid it. But that needs a fourth signer, and a candidate cannot declare readiness before its admission.

**Tests.** `TestGuardsKeepGovernanceAndFaultTolerance`. `TestNodeGuardsEveryClientsGovernanceActions` asserted this very refusal, and now uses a move of a signer while another is down.
