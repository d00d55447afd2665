# A certificate that was not valid yet replaced the valid one

**Found by** an independent tester (a model), testing the system from outside.

**How it showed.** Within 5 s of such a renewal every TLS connection failed, without a warning.

**Cause.** The reload checked only that the key matches.

**Fix.** A valid certificate stays, with a warning, while the loaded one is outside its validity period. The first reload within that period adopts it. A node that starts with a future certificate warns.

**Cost.** None known.

**Tests.** `TestCertificateWarnsBeforeExpiryAndSurvivesAnIncompleteRenewal`. The reproducer gets 200 and the warning.
