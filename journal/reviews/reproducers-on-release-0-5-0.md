# The testers' reproducers on release 0.5.0

All 301 reproducers of the independent testers (models) ran on the final product code, on one machine of 32 cores beside other work.

| Reproducers | Commit | Result |
|---|---|---|
| The 125 on losses, wrong answers and security in 0.4.0, and the 151 of earlier releases | 449d44ea | 272 passed, three show their bug, and one has no verdict. |
| The 25 on delays and refusals in 0.4.0 | 0b7e1f96 | All passed. |
| The same, before the last two fixes of the core, at a load average of up to 170 | 6da9d6c3 | 23 passed, one showed its bug, and one could not fill its volume. |

| Reproducer | Result |
|---|---|
| [pending-without-payment-key](../bugs/pending-without-payment-key.md), [revocation-strands-replaced-secondary](../bugs/revocation-strands-replaced-secondary.md), `version-3-transfer-resembles-row` | They show their bugs, which are known issues. |
| `returning-signer-refuses-snapshot` | No verdict: the fix keeps the blocks that the script expects to be deleted. The project's adapted copy passes. |
| [lying-signers-hold-most-producers](../bugs/lying-signers-hold-most-producers.md) | It passed on 0b7e1f96, and had a p99 of 26 s with refusals on 6da9d6c3. No fix lies between them, so it stays open. |

The stored-data tests of all releases and the upgrade tests are part of the full tests. Commit 6da9d6c3 added the data of disk format 5 and protocol version 5, which the build of 144c8ea8 wrote. No format has changed since.

After the later fixes of the client, the API and the recovery, the 97 reproducers of wrong answers and of security ran again, on 30a52502. 94 passed, and the same three showed known issues.
