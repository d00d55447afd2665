# A test's address pattern matches inside a hash

**Found by** CI, in `TestAdmittedMemberStartsFromASnapshotOfALaterEpoch`.

**Symptom.** `init --epochs altered.json` refused the file for an invalid `genesis_hash`, not for its certificate.

**Cause.** The test altered an address with `sed 's/127.0.0.1/127.0.0.2/'`. The dots match any character, so the pattern also matches 9 hexadecimal digits of a random hash, with a probability of 1 in 16.8 million per position. That genesis hash contained `127f0c071`. The product was right to refuse the file.

**Fix.** The pattern escapes its dots and includes the port's colon. The assertion is unchanged.

**Test.** `TestAdmittedMemberStartsFromASnapshotOfALaterEpoch`.
