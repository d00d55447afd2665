# JSON for events and responses

**Status:** In force.

## Problem

One event stream reached 91,000 to 109,000 events/s; the limit is 100,000 and the goal 200,000. JSON took 4.1 of the node's 12.9 µs per event,
and 4.8 of the 6.2 µs of the client's reader. Most of it was reflection over an operation's thirty fields, of which a transfer sets thirteen.

## Options

The best of 200 short runs on one core, in µs, with a memo of 400 bytes:

| Library | Encode an event | Decode an event | Decode a request |
|---|---|---|---|
| `go-json-experiment/json` | 3.0 | 3.8 | 1.0; 1.9 with our hook for zero times |
| `goccy/go-json/v2` | 1.5 | 1.4 | 0.7 |
| `bytedance/sonic`, which generates machine code | 1.7 | 1.4 | 0.6 |

- **Encoding.** We first took `goccy`. In a running node it took 2.7 µs, of which 1.6 were a reflective check for an `IsZero` method, repeated for
  every time field. The node now appends an ordinary transfer's fields itself, with that library's string quoting: 1.0 µs. Any other
  field selects reflection, so a new field cannot be lost, and a test compares both for every field. Payments with party data take the slower path.
- **Decoding events.** The client uses `goccy` for trusted nodes: 1.9 µs. A fuzz test compares it with the other decoder.
- **Decoding requests.** Both faster libraries use `unsafe`, and would gain 0.3 µs. Requests, and the events of other members' nodes, stay with the
  memory-safe decoder. The hook for zero times now runs only if the body could hold one.

## Result

`BenchmarkAPICost`, alternating, on four cores. The builds also differ in cheaper memo decryption.

| | Release 0.1.0 | Now | Now, with `GOMAXPROCS=4` instead of 2 |
|---|---|---|---|
| Thousand events/s | 108, 90, 100 | 157, 166, 158 | 181, 226, 166 |
| Node's µs per event | 9.8, 11.9, 10.3 | 7.1, 6.6, 6.8 | 8.0, 6.7, 8.4 |

The goal is missed. On two cores a stream gets about one, since [the API's budget](api-budget.md) keeps the other idle. Reading and decoding the history
takes about 2 µs, and so does opening the memo.
