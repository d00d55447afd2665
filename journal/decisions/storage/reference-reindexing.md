# Keeping the reference index across a change of the memo keys

**Status:** In force.

**Problem.** The scheme of the member history's index included a fingerprint of all memo keys, and the secret of its hashes was derived from them.
Step 1 of a rotation therefore discarded the index, and the start decrypted and parsed every stored memo. With a million own entries the restart took
12.4 and 17.3 s instead of 0.8 and 1.2 s, which extrapolates to days for the largest member. A new key cannot open any of those memos.

| Option | Result |
|---|---|
| Rebuild in the background, and refuse searches meanwhile | The node starts, but refuses payment files for days after each rotation. It is kept only for the cases below. |
| Build a second index in the background, and serve from the old one | Days of CPU time per rotation, for an equal index. |
| One secret per set of keys, and a query under each | Each row of a payment file costs one probe per past rotation, for good. |
| Derive the secret from the oldest key | A retired key and a later data directory would confirm guessed references. |
| **Store the secret, encrypted with all current keys** | Chosen. A new key only encrypts it again. |

The cost of the choice: whoever has both the keys and the data directory of an earlier time knows the secret, and can confirm guessed references in a later
data directory. Before, a rotation ended that. Deleting `state/history.v2/index` renews the secret.

**What is still indexed again,** always in the background, into the same index, with the progress in its manifest:

| Cause | Range |
|---|---|
| A key that the ledger listed before the node had it, as on a secondary node that gets it late | From that listing on |
| A removed key, a new version of the references, an index of disk format 3 | All entries, under a new secret. The old elements stay, and match nothing. |
| A lost or corrupt index | The same. Its other keys are still rebuilt before the start, without opening a memo, because every look-up of an ID needs them. |

Searches and duplicate checks get 503 until the range is done, so neither can miss an entry. The start takes the first 256 records itself, so that a short range causes no refusal.

**A trap.** Indexing a record again repeats elements. `Find` removed repeats only after it had applied the query's limit to each run, so a page could come back
short, look like the last, and hide later entries. Runs now omit repeats.

**Measured** with four nodes on loopback, on a machine with two to three times as many runnable threads as cores. Seconds until `ready`, alternately, in steps of 0.2 s:

| Own entries | Plain restart | After a new memo key |
|---|---|---|
| 100,000 | 2.0, 1.4, 1.4 | 1.6, 1.6, 2.4 |
| 1,000,000 | 1.6, 3.3, 1.8; earlier 3.9 | 1.6, 3.4, 3.0; earlier 2.4 |

The worst pair is 1.7 times at both sizes, which is within the spread of the plain restarts.
`TestNewMemoKeyIndexesNoEntryAgain` counts the opened memos instead: none at 1,000 and at 10,000 entries.
`TestLateMemoKeyIndexesOnlyTheEntriesSinceItsListing` has the same bound at both sizes.
