# Members that had moved their disks stalled the committee that they joined

**Found by** an independent tester (a model), testing the storage fixes.

A member that was no signer never cleared the flag of its copied vote log. It now queries the signers at once. [The entry of the fix](old-disk-images-fork-ledger.md) has the details.

**Test.** `TestMemberThatIsNoSignerConfirmsItsCopiedLog`.
