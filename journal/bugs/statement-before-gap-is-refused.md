# Bug: statement-before-gap-is-refused

**Found by** an independent tester (a model), testing statements after a snapshot.

**Symptom.** A period that the node held completely got 410 as camt.053, and as JSON if it had no entry, when a gap followed before the account's next posting.

**Cause.** `ReadStatement` took the balance of a page without entries only from a later posting. A camt.053 reads its closing balance as such a page.

**Fix.** That balance now comes from the last earlier posting, or from the opening balances if there is none, by the rule that the backfill already had (`findBalanceBefore`).
The 410 remains where the node cannot know: the account has no posting between the gaps on both sides of the period, or it needs a `balances_file` that is missing or changed.

**Cost.** The first such request for an account without an earlier posting reads `balances_file`, and the member's rows stay in memory.

**Tests.** `TestStatementBeforeAGapHasItsBalance` failed without the fix. `TestStatementTakesNoBalanceFromBeforeAnEarlierGap`. `TestStatementTakesNoBalanceFromAGapThatIsBeingFilled`
required the 410, and now requires the balance of a store with all history. On real nodes, three such statements got 410 before and the right balances after, and a period that overlaps the gap still gets 410.
