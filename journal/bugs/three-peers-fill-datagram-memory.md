# Three peers move large messages to TCP (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** Three sessions that hold 48 MiB each fill the shared half of the reassembly memory. Among 100 sessions, a message of 2 MiB then returns to TCP. With two such sessions it arrives as datagrams.

**Why it is open.** Evicting from the largest session loses symbols that their sender has seen acknowledged, also an honest one's. A threshold that follows the free memory would only raise the number of peers. No code was tried.

**Test.** `TestThreePeersStillMoveLargeMessagesToTCP` expects the failure.
