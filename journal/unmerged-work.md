# Work that is not merged

These parts exist only as patches, because they were unfinished or failed fault tests.

| Patch | Applies to | State |
|---|---|---|
| [Subscribers](subscribers.patch) | 8fd884f6 | Filtered delivery to plain members. Unfinished, and not tested on real processes. |
