package api

import (
	"strconv"
	"strings"
)

// eventCursor is the ID of an event: "POSITION", or "POSITION-SEQUENCE" after the first expiry.
type eventCursor struct {
	// position is the first ledger entry that has not been sent or skipped.
	position uint64
	// expirySequence is that of the last expiry sent. Expiries have no position, and only the
	// member's own node knows them; other nodes pass the value on unchanged.
	expirySequence uint64
}

func (c eventCursor) formatCursor() string {
	if c.expirySequence == 0 {
		return strconv.FormatUint(c.position, 10)
	}
	return strconv.FormatUint(c.position, 10) + "-" + strconv.FormatUint(c.expirySequence, 10)
}

func (p *queryParser) parseEventCursor(name string) (cursor eventCursor) {
	if p.Get(name) == "" {
		return cursor
	}
	position, sequence, hasSequence := strings.Cut(p.Get(name), "-")
	var err error
	if cursor.position, err = strconv.ParseUint(position, 10, 63); err == nil && hasSequence {
		cursor.expirySequence, err = strconv.ParseUint(sequence, 10, 64)
	}
	if err != nil {
		p.rejectParameter(name, `an event ID, a ledger position or "latest"`)
	}
	return cursor
}
