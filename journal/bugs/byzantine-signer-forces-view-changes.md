# Forced view changes could delay finality (does not show)

**Found by** reading the journal and the code.

**Suspicion.** A lying signer can have two view changes granted every 15 s, each of which drops the votes in flight.

**Result.** The behavior `adapted` requests every view change that it can get, and withholds its votes. On 22 signers, `harsh` and 5% loss, no transfer took over 6 s in three seeds.

**Test.** `TestLiarsThatSplitPreferencesOrCensorNearbyKeepEveryTransferWithinThePromise`.
