package outbox

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// Attempt is an operation of a request that passes every check but its Authorizer.
type Attempt struct {
	// Index is that of the operation in its request.
	Index int
	// IsExtension is set if a pending attempt has the same content. Only one of the two can pay.
	IsExtension bool
	// Submitter is what the Authorizer returned for that pending attempt. It is nil after a restart.
	Submitter any
}

// Authorizer has the last word on attempts: they are stored with submitter unless it returns an error. It runs in the
// machine, so it must not block. Nil permits all.
type Authorizer func(attempts ...Attempt) (submitter any, _ error)

func (a Authorizer) authorizeAttempts(attempts ...Attempt) (submitter any, _ error) {
	if a == nil {
		return nil, nil
	}
	return a(attempts...)
}

// newAttempt describes the operation at index. extended is the record whose content it has, or nil.
func newAttempt(index int, extended *record) Attempt {
	if extended == nil {
		return Attempt{Index: index}
	}
	return Attempt{Index: index, IsExtension: true, Submitter: extended.submitter}
}

// EncodeContent returns bytes that are equal for two operations exactly if their keys and their content are, as
// compareContent defines it. memo is the plaintext of the operation's memo.
func EncodeContent(operation *protocol.Operation, memo []byte) []byte {
	content := *operation
	content.ExpiresAtMs, content.Memo, content.Payload = 0, memo, GetPayloadContent(operation)
	content.Extensions = protocol.Extensions(nil).ReplaceValue(protocol.ExtensionLabel, operation.Extensions.GetValue(protocol.ExtensionLabel))
	return content.AppendTo(nil)
}
