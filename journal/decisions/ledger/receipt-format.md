# Receipt format

**Status:** Partly replaced by [the roster hash](state-commitment.md#receipts). Rebuilding and comparing is in force. Only epochs of protocol version 1 still need a transition each.

## Problem

A receipt must be readable, fail if any field is altered, and verify from genesis after years of epochs.

## Decisions

- **Rebuild and compare.** The verifier checks the proof, runs the builder on it and compares the two JSON documents
  value by value. A check per field would miss the next field that someone adds, and a byte comparison would refuse a
  file that a JSON tool reformatted. Repeated keys fail, because parsers differ on which one they show. Certificates are
  cut to exactly a quorum, so that removing a signature is an alteration too.
- **Transitions carry differences.** Every key rotation starts an epoch. A whole configuration of 400 members is 204 KB;
  a difference with its certificate of 67 signatures is 6.8 KB. Receipts still grow with the number of epochs.

`go test -run '^$' -bench . -cpu 1 ./receipt`, 400 members and 10 earlier epochs, single runs on a shared machine:

| Change | Before | After |
|---|---|---|
| Build: compare members field by field instead of with `reflect.DeepEqual` | 14.5 ms | 0.7 ms |
| Verify: that change, and checking genesis memo keys by point order instead of a key agreement | 81 ms | 51 ms |
