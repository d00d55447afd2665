# With a short duplicate window, a paid ID got a second entry

Found by an independent tester (a model), testing the ledger's rules.

**Symptom.** A node that replayed its ledger with its old outbox gave 8 to 10 of 173 paid transfers an `expired` entry, whose retry paid again.

**Cause.** The router signed a batch again with a newer reference R, without knowing that another batch had paid some of its operations at T. A batch executes late until R + W/2, and the window W forgets the ID at T + W.
R can be a whole lifetime after T, so any W below two lifetimes was unsafe. A key rotation, the entry quota and a wait for a route sign late too.

**Fix.** The outbox [holds restored attempts](restore-expires-paid-transfer.md), and the router's only signing function checks the rest. The node found no entry when it admitted an operation, so any entry is from the expiry minus the maximum lifetime or later.
If the window could drop such an entry before the batch's late deadline, the router looks the ID up, and omits an operation that has ended. The ID index covers that range after a snapshot too.

**Rejected.** Letting the router drop what each commit resolves. It can miss commits, and it would need an index of every operation that it holds.

**Cost.** None if the window is at least twice the lifetime, as by default. Otherwise up to one look-up per signed operation on the router's goroutine, which was not measured.

**Test.** `TestPaidAttemptIsNotSignedAgainWithAShortDuplicateWindow`.
