package memberevent

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Cursor is the ID of an event: POSITION-0-LEDGER. As input, the trailing parts are optional, and the second can be any
// number, as in the cursors of release 0.3.0 and earlier.
type Cursor struct {
	// Position is the first ledger entry that has not been sent or skipped.
	Position uint64
	// LedgerID keeps a cursor of one ledger from skipping the entries of another.
	LedgerID string
	// IsDebitSent is set between the two events of the entry at Position, if it HasSeparateDebit. Its text is a leading
	// zero in the second part.
	IsDebitSent bool
	// ExpiryTags is the second part in the stream of a removed member. Its digits name the expiries without an entry
	// that each node has sent. It is empty before the first of those.
	ExpiryTags string
}

var cursorPattern = regexp.MustCompile(`^(\d+)(?:-(\d+)(?:-([0-9a-f]{8}))?)?$`)

// GetLedgerID returns the Cursor.LedgerID of a ledger.
func GetLedgerID(genesisHash protocol.Hash) string { return hex.EncodeToString(genesisHash[:4]) }

// AdvanceTo moves c before the first event of the entry at position, unless it is at that entry already.
func (c *Cursor) AdvanceTo(position uint64) {
	c.Position, c.IsDebitSent = position, c.IsDebitSent && position == c.Position
}

func (c Cursor) String() string {
	separator := "-"
	if c.IsDebitSent {
		separator = "-0"
	}
	return strconv.FormatUint(c.Position, 10) + separator + cmp.Or(c.ExpiryTags, "0") + "-" + c.LedgerID
}

// ParseExpiryTags returns the Cursor.ExpiryTags of text, or "".
func ParseExpiryTags(text string) string {
	if parts := cursorPattern.FindStringSubmatch(text); parts != nil {
		return strings.TrimLeft(parts[2], "0")
	}
	return ""
}

// ParseCursor returns position 0 for empty text. It leaves ExpiryTags empty.
func ParseCursor(text string) (_ Cursor, isValid bool) {
	parts := cursorPattern.FindStringSubmatch(cmp.Or(text, "0"))
	if parts == nil {
		return Cursor{}, false
	}
	position, err := strconv.ParseUint(parts[1], 10, 63)
	return Cursor{Position: position, LedgerID: parts[3], IsDebitSent: len(parts[2]) > 1 && parts[2][0] == '0'}, err == nil
}
