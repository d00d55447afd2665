# Memos are not padded

**Status:** In force. Padding was rejected.

Every member sees a memo's length, which can link the payments of one customer. Padding to a few sizes would hide that, but
every node receives the padding. The limit is 2.0 received bytes per payload byte, and `steady` was last measured at 1.64.

The table comes from 1,000,000 sizes drawn as the benchmark draws them: 10% empty, the others exponential with a scale of 462 B and
at most 2,048 B, in transfers of 500 B on average. The last column is calculated as 1.64 × (500 + padding) / 500. It was not run on a
network, and it is an upper bound, since votes and headers do not grow.

| Pad to | Distinct sizes | Padding per transfer | Received per payload byte |
|---|---|---|---|
| Nothing | 2,048 | 0 B | 1.64 |
| 2,048 B | 1 | 1,428 B | 6.33 |
| 256, 512, 1,024 or 2,048 B | 4 | 204 B | 2.31 |
| A multiple of 256 B | 8 | 124 B | 2.05 |
| A multiple of 64 B | 32 | 29 B | 1.73 |
| Padmé | 92 | 9 B | 1.67 |

A few sizes cost 25 to 41% more bytes and reach the limit. Multiples of 64 B fit, but spend a quarter of the remaining margin and 6%
of every disk to leave 32 classes, while the two members, the accounts and the amount stay public. So there is no padding, and
docs/privacy.md lists the length as public. Padding only the JSON memos with trailing spaces would need no new envelope format or
protocol version, so it remains possible.
