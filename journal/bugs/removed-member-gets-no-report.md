# A removed member got no report of a file with a reserved row

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** One row was reserved when its member was removed. The file then got 410 and no report, even of its paid rows. An unsent row stayed `unknown` forever.

**Cause.** The node cannot know that row's decision, and any failed look-up ended the plan.

**Fix.** That row is `undetermined`, which a pacs.002 states as `PDNG`, and an unsent row is `refused`. `unknown` would have advised a repeat that cannot help, and `reserved` may be outdated.

**Cost.** Programs that read results can meet one more status. The row's content is not compared with its attempt.

**Test.** `TestRemovedMemberGetsTheReportOfAFileWithAReservedRow`.
