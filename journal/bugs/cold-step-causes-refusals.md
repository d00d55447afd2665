# A step from no load to 8,000 large transfers per second caused refusals (not reproduced)

**Found by** the measurements on separate machines.

**Result.** [Three runs on real packets](../measurements/cost-of-fixes.md#harder-cases-on-real-packets) started ten new processes at 8,000 transfers/s of 2 KB, and had no refusal. Nor had the simulator, in two seeds each:
that step with 10 signers on `wan` and with 25 on `harsh` at 1% loss, and a step to 45,000 small transfers per second. No change was made for this name. Neither 400 nodes nor a step to the full capacity of 50,000/s was tried again.

**Test.** `TestCrashedThirdAfterAStepToAFullLoadOfLargeMemosKeepsThePromisedLatency` requires no refusal from such a step on.
