# A control sum admitted a cut last row

**Found by** an independent tester (a model), testing payment files.

**Symptom.** A copy ended within the last cell, `usd-clients` became `usd`, and that account was paid, because `--control-sum` matched.

**Cause.** Any control sum waived the final line ending.

**Fix.** It does so only if the last cell is the amount, the currency, an unknown column (which must be empty), or quoted. A quoted memo is no exception: a cut between the halves of a doubled quote looks complete.

**Cost.** An export that ends with an unterminated memo needs a line ending.

**Test.** `TestControlSumConfirmsOnlyACutAmount`.
