# Protobuf as a second media type

**Status:** In force.

## Problem

JSON requests, responses and events took about a tenth of the CPU time of the [largest member's node](../../measurements/own-transfer-cost.md).
A prototype with a fixed binary layout had given a CPU ratio of 0.87.

## Options

Server µs per transfer without TLS, from microbenchmarks on release 0.3.0, by the number of transfers in a request:

| Protocol | 1 | 50 | 1,000 |
|---|---|---|---|
| HTTP/2, JSON | 47 | 4.8 | 3.1 |
| Connect, protobuf | 61 | 2.4 | 1.1 |
| HTTP/2, vtprotobuf | 41 | 1.4 | 0.53 |
| gRPC stream, vtprotobuf | 16 | 0.92 | 0.58 |
| HTTP/2, fixed layout | 42 | 1.3 | 0.35 |
| TCP, fixed layout | 7.5 | 0.31 | 0.14 |

In batches, protobuf on the existing routes is as fast as gRPC, which would need a second copy of tokens, limits and admission.

**The codec reads field numbers from the tags of the API's own structs**, and uses the library's `protowire`. Generated types would need a conversion of
about 150 fields in each direction, and a new JSON field could be forgotten there. Now a field without a number panics in every test, and `docs/api.proto` is
generated from the structs. We did not build the generated variant. Tests and a fuzz test compare the codec with the reference implementation, which knows only that file.

The decoder refuses a repeated scalar, where the specification takes the last. The JSON decoder does too: a proxy and the node must not read different amounts.

**The client sends protobuf only to a URL that has responded in it.** Release 0.3.0 takes every body for JSON. We rejected trying protobuf first and
falling back after a 400, because an HTTP/1.1 server that refuses a large body early can reset the connection, and the client would then repeat the same body.
After a 400, a 415, a 502 or a broken connection the client returns to JSON, since an older node can appear behind the same URL.

**Protobuf has no terminator**, and an HTTP/1.0 proxy hides a truncation. So the client counts a bulk response's results, and a statement is wrapped in a field with a length.

## Result

The commit before protobuf alternated with the same commit plus protobuf and the [changes for files](../../measurements/file-speed.md), on 16 cores of an AMD EPYC.
The file benchmark ran on the other 16. Every history was checked.

```sh
lindqvist-lab bench --nodes 6 --signers 5 --producers 5 --rate 25000 --accounts 300000 --network lan --duration 20s
```

| | JSON | Protobuf | Ratio |
|---|---|---|---|
| Busiest node, µs per transfer | 24.9, 22.8, 20.6 | 22.3, 21.8, 21.9 | 0.90, 0.96, **1.06** |
| p99, s | 0.82, 0.79, 0.78 | 0.78, 0.75, 0.81 | |

**The gain is within the noise of these runs, and the prototype's 0.87 was not reached.** We had expected too much: since that prototype, JSON had got
its own fast paths for ordinary transfers. In a profile of the busiest node, protobuf's encoder takes 4.8% and its decoder 2.3%.
Clients gain where those paths do not apply: memos with escapes, duplicate checks, and statements.

## Remaining distance

In that profile the API's handlers are 36% of the node: requests 12.0, of which sealing is 7.6; the outbox's admission 8.5; events 11.2, of which opening memos is 5.0.
So no change to the API alone can reach the limit of 0.4 times release 0.3.0.

Not built: an encoder without reflection, which could gain 3%, and protobuf for the Go client's coalesced calls and for single requests, whose cost is HTTP/2's.
