# A Go program's look-up of a retried transfer got 409 (partly fixed)

**Found by** an independent tester (a model), testing a record of clients' requests. It is the cost of [old-command-misreports-retried-row](old-command-misreports-retried-row.md), and no release has it.

**Symptom.** Any program that uses `net/http` got `id_conflict` for a rejected transfer with a `duplicate_check` once that had a retry.

**Cause.** The file commands of 0.3.0 and earlier send Go's default `User-Agent`, and nothing else that names them.

**Fix.** They also disable compression, which `net/http` enables by default. A request that accepts gzip is now answered, unless it has a proxy's forwarding header, since proxies written in Go add gzip.

**Open.** A Go program that disables compression, or is behind such a proxy, sends exactly the bytes of an old command. It gets the 409, which names the header that exempts it. Answering would make the old command advise a second payment.

**Tests.** `TestOnlyAPossibleReleasedCommandIsRefusedTheIDOfARetriedRow`, and `TestKnownIssuesOfTheAPIStillShow/go-user-agent-lookup-gets-conflict` for what is open.
