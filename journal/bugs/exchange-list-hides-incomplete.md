# `exchange list` hid that its list was incomplete

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** After a lost disk the command printed an empty table, and an offer that the node had signed then debited 5,000 USD.

**Cause.** The command joined the pages field by field, and omitted `incomplete_reason`.

**Fix.** The reason of any page is printed on standard error, and is in the JSON. No other command reads that field.

**Test.** `TestExchangeListReportsThatItIsIncomplete`. The reproducer passes.
