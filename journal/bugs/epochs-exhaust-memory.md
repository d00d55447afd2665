# Many epochs exhausted a node's memory

Found by an independent tester (a model), testing the operator's tools.

**Symptom.** About 1,500 updates of 400 members took an idle node past 2 GiB.

**Cause.** Each savepoint encoded every epoch's whole configuration in one buffer, and the snapshot service derived each epoch's tables a second time.

**Fix.** A savepoint and a pending installation hold only the members that each epoch changed. Whole configurations from earlier releases are read
as before. The snapshot service shares the node's epochs.

**Result.** All 1,584 updates took an idle node from 52 to 1,195 MiB resident, in one run. The live heap was 532 MB after 1,400.

**Second attempt.** An epoch shares the index of names and the committee with its predecessor if they are equal, and its list of members has no spare capacity.
With 400 signers, the epoch of an update retains 115 KB instead of 147 KB, of which the members take 106 KB.

**Third attempt.** Each epoch still kept its list of members, about 0.3 MiB at 1,200 nodes.

| Option | Result |
|---|---|
| Rebuild old epochs on demand | Not built. Each receipt walks every epoch, and any peer can name an old one, so the cache would need its own defense. |
| A list of pointers, whose unchanged elements the epochs share | Chosen. It touched 70 files, but reads stay as they were. |

A change edits a deep copy, and sharing happens once its epoch is complete, so no rule of governance can modify an earlier epoch. An epoch also shares the index
of names until 32 nodes have been added, and drops its cached schedule when it ends. With 400 signers, an epoch now retains 15 KB instead of 115 KB.

In one run of the reproducer, an idle node peaked at 163 MiB after 100 updates, 228 MiB after 1,000, and 260 MiB after all 1,584. Its short mode misled us first: from 150 updates it
still projected 1,182 MiB, against 1,362 MiB before the change, because it extrapolated the growth of the first 100, which does not continue.

Pointers had two traps that the compiler did not report. Two loops over old keys cleared a field of what had been a copy, which review found. And `null` in a receipt's
members decoded to nil, which `TestAnyAlteredFieldFails` found.

Memory still grows with the epochs, by about 15 bytes per node in each, and by the committee's keys if one of those changes.

**Tests.** `TestStoredTransitionsGrowWithTheChangesAndNotWithTheMembers`, `TestEpochsShareUnchangedMembers`, `TestNullMemberIsInvalid`.
