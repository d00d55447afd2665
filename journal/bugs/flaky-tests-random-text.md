# Tests that matched text inside a hash or a time

CI failed once because the dots of `sed 's/127.0.0.1/127.0.0.2/'` matched `127f0c071` in a genesis hash. A model then searched the tests' negative substring checks, replacements and `sed` commands for the same mistake.

| Test | Cause | Chance per run, estimated | Fix |
|---|---|---|---|
| `TestMessageDisclosesNoMoreThanItsTokenMayRead` | A status report must not contain `10.00`, but has its creation time in milliseconds. | 1 in 7,000 for each report | The pattern excludes the seconds of a time. |
| `TestGuides`, and the test of the command `receipt` | `12.50` also matched a receipt's time or, in `sed`, a hash. The receipt was refused anyway, but perhaps not for its amount. | No failure | The pattern includes the amount's quotes. |

**Left as they are.** Two tests search for `Berg` in responses that can hold base64.
