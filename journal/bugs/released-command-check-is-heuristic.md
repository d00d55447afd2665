# One equal row refused another client's whole bulk request

**Found by** an independent tester (a model), testing the known issues; it was the cost of [rollback-pays-file-twice](rollback-pays-file-twice.md).

**Symptom.** A bulk request with `omit_memos=true` and random UUIDs failed whole if one row equaled a file's payment, in any language.

**Cause.** The node takes that form for a file command of 0.3.0 or earlier. It refused the whole request because those commands once repeated a refused row in a form that it did not check. Every form has been checked since.

**Fix.** Only a request with those commands' headers is refused whole. In any other, the equal row fails alone, with the header that exempts it.
Refusing only single rows for the commands too was rejected: an old release can read a paid row's memo differently, and the refusal of the other rows then keeps it from paying that one.

**Limit.** The equal row itself is still refused without the header, because a proxy can make an old command look like any client.

**Test.** `TestOnlyTheRequestOfAReleasedFileCommandGetsAnUnrequestedDuplicateCheck`.
