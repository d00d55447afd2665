# An attribute on EndToEndId hid a payment from searches

Found by an independent tester (a model), testing clients. The reproducer is `attribute-hides-end-to-end-id`.

**Symptom.** A search omitted a payment whose `EndToEndId` had `xsi:type`. A pacs.004 with that reference returned an earlier payment instead of being refused as ambiguous.

**Cause.** The memo holds an element with attributes as an object, and `FindEndToEndID` decoded only a string. Every other reader of a format 2 memo decodes an `Element`.

**Fix.** It decodes an `Element` too. `referenceSchemeVersion` is 3, so the first start indexes the earlier payments again.

**Cost.** One rebuild of the index, which the upgrade from a release needs anyway.

**Tests.** `TestEndToEndIDIsFoundInEveryMemoFormat`, `TestEndToEndIDWithAnAttributeIsFoundBySearchesAndReturns`.
