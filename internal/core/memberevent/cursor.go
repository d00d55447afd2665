package memberevent

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Cursor is the ID of an event: POSITION-SEQUENCE-LEDGER. As input, the trailing parts are optional.
type Cursor struct {
	// Position is the first ledger entry that has not been sent or skipped.
	Position uint64
	// ExpirySequence is that of the last expiry sent. Expiries have no position, and only the
	// member's own node knows them; other nodes pass the value on unchanged.
	ExpirySequence uint64
	// LedgerID keeps a cursor of one ledger from skipping the entries of another.
	LedgerID string
	// IsDebitSent is set between the two events of the entry at Position, if it HasSeparateDebit. Its text is a leading
	// zero in SEQUENCE. Releases up to 0.2.0 ignore that, and send exactly the second event.
	IsDebitSent bool
}

var cursorPattern = regexp.MustCompile(`^(\d+)(?:-(\d+)(?:-([0-9a-f]{8}))?)?$`)

// GetSlotSequence returns the sequence that precedes the expiries of the checkpoint at slot, and follows earlier ones.
// It is the same on every node, so sequences still increase after a lost disk.
func GetSlotSequence(slot protocol.Slot) uint64 {
	const sequenceSlotShift = 18
	return uint64(slot) << sequenceSlotShift
}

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
	return strconv.FormatUint(c.Position, 10) + separator + strconv.FormatUint(c.ExpirySequence, 10) + "-" + c.LedgerID
}

// ParseCursor returns position 0 for empty text.
func ParseCursor(text string) (_ Cursor, isValid bool) {
	parts := cursorPattern.FindStringSubmatch(cmp.Or(text, "0"))
	if parts == nil {
		return Cursor{}, false
	}
	position, positionErr := strconv.ParseUint(parts[1], 10, 63)
	sequence, sequenceErr := strconv.ParseUint(cmp.Or(parts[2], "0"), 10, 64)
	return Cursor{position, sequence, parts[3], len(parts[2]) > 1 && parts[2][0] == '0'}, positionErr == nil && sequenceErr == nil
}
