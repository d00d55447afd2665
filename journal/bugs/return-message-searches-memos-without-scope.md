# A pacs.004 searched memos without the scope

Found by an independent tester (a model), testing access control and resource limits. The reproducer is `return-message-searches-memos-without-scope`.

**Symptom.** Its errors named the transfer and the amount of a guessed `EndToEndId`.

**Cause.** The node's own search applied no scope.

**Fix.** Without `read_memos`, it finds only IDs and reads no memo, so a return that states more gets 403. Ignoring those identifiers could return the wrong transfer. Without `read`, errors state no earlier amount or creditor.

**Cost.** A token that sends returns with `OrgnlEndToEndId` needs `read_memos`.

**Tests.** `TestMessageDisclosesNoMoreThanItsTokenMayRead`.
