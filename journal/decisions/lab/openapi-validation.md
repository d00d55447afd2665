# Validating every test response against the OpenAPI description

**Status:** In force.

**Problem.** A user who generated a client found three contradictions: the `start` event, `payment` in an exchange, and the statement's XML. No test compared the description with real responses.

| Option | Result |
|---|---|
| Tests for those three | Not built. They would not find the next one. |
| huma's validator | Not built. It checks huma's own structures, not the document that a generator reads. |
| **A JSON Schema validator on the encoded document, below every node of `apitest`** | No measurable cost: the API tests took 197 s with it and 211 s without, on a busy machine. |

The check forbids undeclared fields, because operations have a hand-written encoder. It covers bodies up to 256 KiB, and that much of a stream.

It found a fourth contradiction, in three tests. A response has the `payment` of any memo that decodes, also with a country `Sweden` or a line of 32,000 characters, so a counterparty could make
a strict generated client reject a whole page. Hiding such details would lose what a bank needs to return the payment, and removing the constraints would weaken the requests.
Responses therefore use copies without constraints, named `Received...`. Reading the routes found a fifth: the binary format of `/v1/ledger`.
A test of another package found a sixth: two amounts are strings, but were declared as integers.
