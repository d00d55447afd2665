# replace-keys-invalidated-by-memo-key

It shares its cause and its fix with [member-withdraws-own-suspension](member-withdraws-own-suspension.md), whose entry has its finder, how it showed, and its tests.
It is fixed on protocol versions 1 and 3. On version 2, a modified node or one of 0.2.0 can still send the update.
`TestStolenKeyCannotInvalidateItsReplacement` shows it.
