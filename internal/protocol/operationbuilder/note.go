package operationbuilder

import (
	"cmp"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// BuildNote returns the note of member with the ID, Label and ExpiresAt of fields.
func BuildNote(member protocol.MemberIndex, fields Fields) (protocol.Operation, error) {
	var parser parser
	note := protocol.Operation{
		Kind: protocol.KindNote, Member: member, Creditor: member,
		ID: parser.parseID("id", fields.ID), ExpiresAtMs: parser.parseExpiry(fields.ExpiresAt, false),
	}
	parser.addExtensions(&note, &fields)
	return note, cmp.Or(parser.err, CheckIDs(note))
}
