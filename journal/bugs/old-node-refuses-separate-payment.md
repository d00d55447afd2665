# A node of 0.4.0 records the new command's stated IDs as derived

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** The new command paid a file with IDs at a node of 0.4.0. One equal payment with its own ID was then refused with `AM05`, also after the node's upgrade. So was an equal row appended to that file.
The node of 0.4.0 also refuses the `--allow-equal-payments-before` that the refusal advises.

**Cause.** That node hashes the origin `stated-ids:...` as a derived one, and the entry keeps it.

**Open.** Nothing pays twice, and `--allow-equal-payments` passes. The upgrade guide says to upgrade the nodes first. Omitting the origin at such a node would let an export with new IDs pay twice there.

**Test.** `TestKnownIssuesOfRealProcessesStillShow/old-node-refuses-separate-payment` shows what is open.
