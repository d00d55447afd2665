# The filler of a lying third could use up the admission window (does not show)

**Found by** reading [the design of the window](../decisions/submission/admission-window.md).

**Suspicion.** Full blocks of a third fill the window, and a member then keeps only 1.5 times its usual load.

**Result.** Three of ten simulated producers filled their blocks, while one member's load rose from 50 to 1,650 transfers/s. Nothing was refused in two seeds. The network's load was only 2,000/s, and real nodes were not tried.

**Test.** `TestFillerOfAThirdCausesNoRefusalAfterAStepOfOneMember`.
