# A compromised secondary planted a token that could never be revoked

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** A token was renamed to `root` in the secondary's file. The primary imported it, gave it every scope, and refused to revoke it.

**Cause.** The root token was recognized by its name, and imported definitions were not checked.

**Fix.** It is recognized by identity. A stored or imported token whose name no node would create is revoked when it is read, which also repairs a directory that has one.

**Tests.** `TestImportedOrStoredTokenWithAnUnaddressableNameIsRevoked`. The reproducer gets 401.
