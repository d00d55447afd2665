# Versioned JSON

**Status:** In force.

## Problem

The hashes of genesis, configurations and changes were those of `json.Marshal`, and an action was valid if it survived a round trip
through the build's structs. With one optional parameter added, a version 1 proposal went from rejected to applied, and no test failed.

## Options

| Option | Verdict |
|---|---|
| Frozen copies of the structs per version | Ten types and their conversions for each version, and the bytes still depend on the encoder. Go 1.22 changed how it escapes `\b` and `\f`. |
| A version tag on each field, checked by reflection | A forgotten tag forks the ledger, and the encoder remains. |
| RFC 8785 from a library | Sorts keys and escapes differently, so every released hash would change. |
| **List the fields by hand in a small writer** | Chosen. A parser still reads the action, but it is valid only if the epoch's version writes the same bytes. |

Hashes cover the fields of the latest version, not of the configuration's own. Otherwise a version 2 field could be added to a version 1
configuration in a receipt or an epochs file without changing its hash.

## Evidence

32 payloads (13 valid) and a genesis were run through release 0.1.0, and their verdicts and hashes are the golden vectors. Then a
`quota_weight` parameter was added in three ways:

| Change | Result |
|---|---|
| To the struct only | `TestLatestVersionEncodesEveryField` fails. |
| To the writer, for every version | The vectors and `TestVersion1EncodesNoLaterField` fail. |
| To the writer, from version 2 | All pass, and the version 1 proposal stays rejected. |
