# At the limit of open reservations, arbitrary rows of a file were rejected

Found by an independent tester (a model), testing the clients. The reproducer is `file-order-at-reservation-limit`.

**Symptom.** Of 32,000 rows to one account that requires acceptance, 7,000 rows in three runs got `AB08`, and later ones were reserved.

**Cause.** The node orders only the rows of one request, and the command waited between requests only for an overdrawn balance.

**Fix.** It also waits if any open row credits such an account. It cannot tell how many reservations are already open.

**Cost.** One finalization per 2,000 rows of such a file, also with `--no-wait`.

**Tests.** `TestRequestToAnAccountWithAcceptanceWaitsForTheEarlierOne`.
