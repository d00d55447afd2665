# A secondary's console showed its dead primary as healthy

**Found by** an independent tester (a model), testing the console.

**How it showed.** The primary was green, as "this node".

**Cause.** The page took the member's name for the node's.

**Fix.** `/v1/console` names the serving node.

**Test.** `TestSecondaryDoesNotTakeItsPrimaryForItself`.
