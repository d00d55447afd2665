# Work that is not merged

These parts exist only as patches, because they were unfinished or failed fault tests.

| Patch | Applies to | State |
|---|---|---|
| [Acknowledged citations](acknowledged-citations.patch) | 8fd884f6 | Commit 65f3942e with its documents and a demotion of late producers. The tests of a late branch and of combined attacks still fail. |
| [Subscribers](subscribers.patch) | 8fd884f6 | Filtered delivery to plain members. Unfinished, and not tested on real processes. |

## Why acknowledged citations were reverted

Commit 65f3942e failed five simulator tests: those of blocks that one region lacks, a late branch, cited oversized blocks, sponsored equivocations, and the tactics of combined attacks.
Their limits were not changed.

Its companions had been merged first: resends to four producers (83c972c9, 3e28409f) and a lower base block limit (7be54f32). That was a mistake. The new router no longer avoided
quarantined producers, and `false-region-voting` on 20 nodes took 15 to 17 s, or 22 to 28 s with large blocks. Reverting only the block limit did not help.
They are kept, and the router avoids quarantined producers again. Without all three, an attack on 100 nodes took 13.2 s.
