# A pacs.004 returned another customer's payment

**Found by** an independent tester (a model), testing the clients and connectors.

**How it showed.** A return without a UETR named the customer account 99999. The only transfer with its `EndToEndId` had gone to an IBAN, and was returned.

**Cause.** `Id/IBAN` and `Id/Othr/Id` were compared separately, and a path that the original lacked was skipped. The agents' accounts and `InstdAmt` were not compared at all.

**Fix.** Without the transfer's ID, each stated account must be the original's, in either form, and so must the instructed amount. With the ID only a contradiction counts, as before, since a creditor's system can add the account that it credited.

**Cost.** A return that states an account which its original lacks now needs `OrgnlUETR` or `OrgnlClrSysRef`.

**Test.** `TestReturnWithoutAnIDNeedsEachStatedAccountAndAmount`. The reproducer passes.
