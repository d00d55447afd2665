# A restored producer signed a slot twice

Found by an independent tester (a model), testing the known issues. The reproducer is `restored-producer-repeats-slot`.

**Symptom.** Two of seven signers ran alone with clocks ahead, and signed blocks for future slots. One lost its disk, returned before those
slots, and signed them again.

**Cause.** A producer without its blocks skips the slots before its start, which assumes that no earlier process ran ahead.

**Fix.** No process does. A producer signs nothing until more than a third of the signers, itself included, have reported a time that is at most a
second behind its own. One of them is right while fewer than a third start with a wrong clock.

**Rejected.** The last slot in the watermark is lost with the machine, and one wrong start would silence the producer up to that slot.

**Cost.** The first block after a start waits for those measurements. A producer that starts in a partition with a third of the signers or fewer makes none.

**Tests.** `TestNoBlockIsSignedUntilTheClockIsCorroborated`, `TestTimeThatIsAheadAtUpToAThirdOfTheSignersIsNotCorroborated`.
