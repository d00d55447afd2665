# A read token blocked payments and its own revocation

**Found by** an independent tester (a model), testing access.

**How it showed.** 20,000 unread responses of `/v1/genesis` gave the root token 429 for 691 s.

**Cause.** All tokens shared the request slots and the connections without a share, and a response below 64 KiB had no write deadline of 30 s.

**Fix.** A named token is admitted only while it holds less than 16 times what is still free, so each further token finds room. A 32nd of each limit, and 16 MiB of the memory for bodies, stay for the root token. A token without `submit` gets a quarter at most, which keeps it below the load at which payments lose their waits. Revocations have their own slots. Fixed equal shares were rejected, since one token usually carries all of a member's load.

**Cost.** One named token reaches about 91% of each limit. A token without `submit` gets 429 beyond 5,000 requests in progress.

**Tests.** `TestUnreadResponsesOfATokenBlockNeitherPaymentsNorItsRevocation`, `TestNoTokenTakesAWholeLimit`. In the reproducer every request of the root token gets 200.
