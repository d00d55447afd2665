# An empty limit, a repeated currency and a redemption's account were misread

**Found by** independent testers (models), testing access control and a cooperative's life cycle. They saw each on release 0.4.0, without a script.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| `POST /v1/tokens` took `"daily": ""`, as from an unset variable, for no limit. | An empty string decodes like an absent field. | It gets 422. `null` still means absent. | `TestEmptyBoundOfATokenIsRefusedInsteadOfUnlimited` |
| `governance propose --currency XXA:2 --currency XXA:3` signed the last exponent. | The flags went into a map. | The second is refused, as in `genesis`. | `TestProposalRefusesACurrencyThatIsStatedTwice` |
| `transfer show` and `receipt verify` printed "To" for the account that a redemption debited. | The API has a removed member's account in the creditor's fields. | They print it as "From". | `TestRedemptionShowsTheAccountOfARemovedMemberAsItsSource` |

**Cost.** A program that sends an empty amount for no limit must omit the field.
