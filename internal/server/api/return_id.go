package api

import (
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// lacksReturnID reports whether the memo of operation is a transaction of a pacs.004 without a RtrId. The ID of
// such a return follows from the MsgId, so it does not identify the same return in another message.
func (s *server) lacksReturnID(operation *protocol.Operation) bool {
	plaintext, _ := s.Keyring.Open(operation) // An unreadable memo is no transaction.
	payment, err := iso20022.DecodeMemo(string(plaintext))
	return err == nil && strings.HasPrefix(payment.Definition, iso20022.TypeReturn) && payment.Transaction.GetValue("RtrId") == ""
}
