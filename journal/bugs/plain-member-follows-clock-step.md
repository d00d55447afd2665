# plain-member-follows-clock-step

It shares its cause and its fix with [plain-member-keeps-wrong-clock](plain-member-keeps-wrong-clock.md), whose entry has its finder, how it showed, and its tests.

**Tests of the shared fix.** `TestPlainMemberDialsSignersToCorrectItsClock`, `TestPlainMemberAsksForSamplesUntilItsTimeIsConfirmed`.
