# Another member's memos took gigabytes for one page

**Found by** an independent tester (a model), testing access.

**How it showed.** 3,000 memos of 233 bytes, each a compressed payment with 10,800 empty charges, took the creditor's node past 2 GiB in one listing.

**Cause.** A page reserved memory for stored memos, but held their decoded form, in which each empty item became a struct and a JSON object.

**Fix.** `payment` omits list items without data. A page of transfers, reservations or search results ends, with a cursor, once its memos have expanded by 8 MiB. The list of approvals has no cursor and is streamed. A limit on the items of a list was rejected, because valid stored payments would lose data.

**Cost.** A page that ends early is read twice, because each source of rows has its own kind of cursor. Decoding such a memo still takes milliseconds in each event stream and statement.

**Tests.** `TestPaymentOmitsItemsWithoutData`, `TestPagesOfExpandingMemosEndEarlyAndLoseNoRow`. The reproducer peaks at 285 MiB, and its page takes 3.2 s on a loaded machine.
