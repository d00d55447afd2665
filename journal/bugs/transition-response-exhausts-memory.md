# Bug: transition-response-exhausts-memory

**Found by** an independent tester (a model), reviewing the code.

**Symptom.** One response of 16 MiB took a joining node to 3 GiB.

**Cause.** A peer's configuration was decoded, and encoded again for its hash, before any signature was checked.

**Fix.** The configuration stays bytes until their hash equals the one in a verified certificate. Checking only the signatures first would not do, since a peer can replay a genuine certificate. Earlier releases already send the canonical bytes.

**Cost.** None. The reproducer's node peaked at 64 MiB.

**Tests.** `TestUnauthenticatedConfigurationIsNotDecoded`, `TestStoredTransitionHasTheCanonicalEncoding`.
