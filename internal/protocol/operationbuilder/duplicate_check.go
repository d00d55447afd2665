package operationbuilder

import "time"

// maxOriginBytes holds a UUID or a hexadecimal SHA-256.
const maxOriginBytes = 64

// StatedOriginPrefix starts the DuplicateCheck.Origin of a row that states its own ID. It is followed by a digest of the
// file's reference, a colon, and a digest of the file's IDs. A file of one row without a reference
// has neither, and as a message only the second. A node of release 0.4.0 takes it for the origin of a derived ID, which only refuses more.
const StatedOriginPrefix = "stated-ids:"

// ContentDigestPrefix starts a digest of the file's rows, which replaces that of an absent reference.
const ContentDigestPrefix = "="

// DuplicateCheck asks the member's node to refuse a transfer that equals a recent payment of another origin.
type DuplicateCheck struct {
	Origin              string    `json:"origin,omitzero" proto:"1" doc:"Up to 64 bytes that name the file from which the ID was derived. Omit it if the row states its own ID. The prefix stated-ids: is reserved for the file command. Other members can confirm a guess."`
	AllowsEqualPayments bool      `json:"allow_equal_payments,omitzero" proto:"2" doc:"States that the transfer is a new payment even if an equal one was paid, unless another origin stated the same for that one in the last 12 hours. Later transfers are still compared with it."`
	SincePosition       *uint64   `json:"since_position,omitzero" proto:"3" nullable:"false" doc:"Equal payments from this ledger position on count at any age."`
	EarlierID           string    `json:"earlier_id,omitzero" proto:"4" format:"uuid" doc:"An equal row of the same file that was paid without an origin. Such payments up to that one do not count."`
	SinceTime           time.Time `json:"since_time,omitzero" proto:"5" doc:"Equal payments from this ledger time on count at any age."`
	AllowsEqualBefore   time.Time `json:"allow_equal_payments_before,omitzero" proto:"6" doc:"Equal payments before this ledger time do not count."`
}

func (p *parser) checkDuplicateCheck(check *DuplicateCheck, isTransfer bool) {
	switch {
	case check == nil:
	case !isTransfer:
		p.rejectField("duplicate_check", "CH17", "the field needs the type transfer")
	case len(check.Origin) > maxOriginBytes:
		p.rejectField("duplicate_check.origin", "CH16", "size %d bytes exceeds the maximum %d", len(check.Origin), maxOriginBytes)
	case check.EarlierID != "":
		p.parseID("duplicate_check.earlier_id", check.EarlierID)
	}
}
