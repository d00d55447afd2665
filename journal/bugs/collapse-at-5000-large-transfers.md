# Large transfers, packet loss and a crashed third caused a collapse (not reproduced)

**Found by** [a rerun of the reproducers](../reviews/reproducers-on-version-4.md) on four cores, which suspected a lack of CPU time.

**Result.** On 32 cores, [three runs on real packets](../measurements/cost-of-fixes.md#harder-cases-on-real-packets) at 8,000 transfers/s of 2 KB, with 1% loss and three of ten nodes killed, had no refusal, and the slowest transfer took 7.9 s.
Release 0.4.0 had refusals only in the run that lacked CPU time. No change was made for this name. What remains is [the overload of slow machines](unconfirmed-overload-exceeds-limit.md).

**Test.** `TestCrashedThirdAfterAStepToAFullLoadOfLargeMemosKeepsThePromisedLatency`.
