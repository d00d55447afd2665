# Two commands did not say that their node was cut off

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** `transfer reserved` printed an empty table, and a camt.053 lacked a credit, both with an empty standard error.

**Cause.** Neither used the function that warns in the other listings and statements.

**Fix.** Both do. A camt.053 has no such field, so the command reads the node's checkpoint first.

**Test.** `TestReadingCommandsWarnOfANodeThatIsNotCurrent`. The reproducer passes.
