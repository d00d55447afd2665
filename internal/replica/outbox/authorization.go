package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// Authorizer has the last word on the operations at indexes of a request, which pass every other check: they are stored
// unless it returns an error. It runs in the machine, so it must not block. Nil permits all.
type Authorizer func(indexes ...int) error

func (a Authorizer) authorizeAttempts(indexes ...int) error {
	if a == nil {
		return nil
	}
	return a(indexes...)
}

// EncodeContent returns bytes that are equal for two operations exactly if their keys and their content are, as
// compareContent defines it. memo is the plaintext of the operation's memo.
func EncodeContent(operation *protocol.Operation, memo []byte) []byte {
	content := *operation
	content.MemoForm = protocol.MemoInline
	content.ExpiresAtMs, content.Memo, content.Payload = 0, memo, GetPayloadContent(operation)
	content.Extensions = protocol.Extensions(nil).ReplaceValue(protocol.ExtensionLabel, operation.Extensions.GetValue(protocol.ExtensionLabel))
	return content.AppendTo(nil)
}
