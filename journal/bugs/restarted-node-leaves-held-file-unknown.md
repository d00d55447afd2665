# A held file was not checked again after a lost connection

**Found by** an independent tester (a model), testing the fixes of payment files. No release [holds rows](concurrent-files-reject-separate-payment.md).

**Symptom.** A file waited for one equal row of another file, and its node restarted. The command reported every row as `unknown`, and advised allowing equal payments, although that row was a separate payment.

**Cause.** After a lost connection each refusal is in doubt, so the rows were `unknown`. `recheckRefusedRows` judged only `refused` ones.

**Fix.** It judges every row whose last response was `equal_payment`. A row in doubt stays `unknown` until the node has stored it, because another node can hold it. The check is that of a rerun, with the evidence of this run added.

**Cost.** None. If the file does repeat the other one, its rows are still `unknown`, and the next run refuses them.

**Test.** `TestHeldFileIsCheckedAgainAfterALostConnection`.
