# Sharing thousands of approvals took minutes

**Found by** an independent tester (a model), testing access.

**How it showed.** After 10 s a secondary node had about 2,900 of 5,000 approvals, and had written 3.6 GiB.

**Cause.** The receiver rewrote the whole file for each part of 16 records.

**Fix.** Imported approvals are merged in memory, and the next export writes them. Every import causes one within 50 ms, and only an export confirms a decline, so nothing relies on an approval that is not stored. The reproducer now has all 5,000 within its 10 s, with 136 MiB written.

**Not changed.** A single decision still rewrites the file and sends the whole state, once. An append-only log would need another format.

**Test.** `TestImportOfManyApprovalsSyncsNoMoreThanThatOfOne`.
