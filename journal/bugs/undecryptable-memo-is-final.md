# A credit's memo can be unreadable (open)

**Found by** an independent tester (a model), testing the known issues.

**Symptom.** A faulty debtor wraps the memo's key for another public key. The transfer is final, and its creditor gets `is_memo_unreadable`.

**Why it stays.** Execution must give every node the same result, and only the two parties can open the memo.

| Option | Why not |
|---|---|
| A proof of correct encryption in each transfer | It needs a zero-knowledge proof over X25519 and the cipher, which every node verifies. The debtor could still encrypt a useless text. |
| Let each creditor confirm its memos first | That is `require_acceptance`, under which an unreadable transfer can only be refused. As a default, no payment would reach a member whose node is down. |
| Always use the verifiable envelope | It lets a receipt prove that a memo is readable, and binds only honest debtors. |

No money is lost: the creditor sees the mark, and can return the transfer. No code was tried.

**Test.** `TestKnownIssuesOfTheAPIStillShow/undecryptable-memo-is-final` shows what is open.
