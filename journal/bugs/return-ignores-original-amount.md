# A return was ambiguous although its original amount selected one transfer

**Found by** an independent tester (a model), testing payment files.

**Symptom.** Two payments had one `EndToEndId` and different amounts. A pacs.004 with `OrgnlIntrBkSttlmAmt` got `NOOR`.

**Cause.** The amount was compared only after the search had required one match.

**Fix.** It narrows a search without an ID. If only transfers with other amounts match, the refusal is still `AM09`. There is no cost.

**Test.** `TestOriginalAmountSelectsOneOfSeveralTransfers`.
