package receiptbuilder

import (
	"cmp"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// DescribeRetryID returns the retry_id of the operation id, whose status is permanent, or "" unless that is unpaid.
func DescribeRetryID(status string, id protocol.OperationID) string {
	if status != "rejected" && status != "expired" {
		return ""
	}
	return protocol.DeriveRetryID(id).String()
}

// IsVersion4Entry reports whether protocol version 4 or a later one executed the entry that gives d its Status.
func (d *Document) IsVersion4Entry() bool {
	return d.chain.findProtocolVersion(*cmp.Or(d.DecisionPosition, &d.Position)) >= protocol.Version4
}
