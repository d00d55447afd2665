# A node of 0.4.0 records the new command's stated IDs as derived

**Found by** an independent tester (a model), testing the fixes of payment files.

**Symptom.** The new command paid a file with IDs at a node of 0.4.0. One equal payment with its own ID was then refused with `AM05`, also after the node's upgrade. So was an equal row appended to that file.
The node of 0.4.0 also refuses the `--allow-equal-payments-before` that the refusal advises.

**Cause.** That node hashes the origin `stated-ids:...` as a derived one, and the entry keeps it.

**Fix.** A node states `node_protocol_version` in `GET /v1/network`. At one that does not, the command sends stated IDs without an origin, as 0.4.0 does.
That alone would let an export with new IDs pay twice there. So the command first searches under a throwaway derived origin, for which that node compares every row, and judges the result itself.

**Cost.** Such a node names no reference or `MsgId`, so one equal payment refuses a file that has either. It does not compare two exports that are in transit at once.
A run that fails over from a new node to an old one still sends the origin.

**Test.** `TestNodeOfRelease040GetsNoOriginForStatedIDs`.
