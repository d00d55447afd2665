# A whole pacs.008 in a memo

**Status:** In force.

## Problem

Release 0.1.0 copied twelve fields of a transaction into the memo, cut the long ones, and ignored the rest. A birth date,
the ultimate parties and a `HOLD` instruction were lost with `ACSC`, and a cover payment, which settles elsewhere, was also
paid on the ledger. The creditor must be able to screen the payment and rebuild the message. A memo holds 2,048 bytes of UTF-8.

## Options

| Encoding | Result |
|---|---|
| More named fields | The version 08 schema has 205 element names, and each version adds some. What is not listed is lost again. Not built. |
| The XML | Of the 9 public files, 8 exceed 2,048 bytes. |
| The element tree as JSON with the ISO names | 8 of the 11 public transactions fit, in 407 to 1,863 bytes. |
| That JSON, deflated and in base64 only if it does not fit (chosen) | All fit. The other three shrink from 2,097 to 1,109, from 2,107 to 1,533, and from 16,876 to 1,773 bytes. |
| A binary form with a table of tags, or a preset dictionary | Probably smaller, but every member's software needs the table, and no memo is readable in a statement. Not built. |

The first version had no compression, on the guess that only the generated maximal sample would be too large. Two ordinary
messages with business headers missed the limit by about 50 bytes. The maximal sample fits only because its values repeat; a real
transaction of that size is refused, and the error names its largest element. Compressing always would make the usual
memo unreadable and its length depend on its content.

The count and the sums of the group are left out, because they would tell one creditor what the others get. The header's
signature covers bytes that are not carried. The round-trip test compares every other element, attribute and text through a
reader that shares no code with the parser.

## What is refused

Carrying an element is not honoring it. The elements that can decide whether, when or to whom to pay have a list of
admitted children, and anything else is refused by name. A list of refused elements was the alternative; it would pay a
message with a misspelled `UETR` under a derived ID, and ignore the deadlines that later versions add.

`INDA` and `INGA` are refused although four public samples use `INDA`. They tell the creditor's bank to settle over a
correspondent account, so the money would move twice.

## When a report says RJCT

A bank refunds on `RJCT`. The release also used it for another agent's transactions, a future date and a missing account,
all of which a later run pays. Now a message is `RJCT` only if its defect is in its own bytes and look-ups show no attempt
under its IDs. Other refusals are `PDNG` with their reasons.
