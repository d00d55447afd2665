package protocoltest

import "github.com/lindqvist-cooperative/ledger/internal/protocol"

// NewPolicy returns the operation that sets policy for the account "usd" of member, with an ID made from number.
func NewPolicy(number uint64, member protocol.MemberIndex, policy protocol.AccountPolicy) protocol.Operation {
	operation := NewTransfer(number, member, member, 0, 0)
	operation.Kind, operation.DebitAccount, operation.Currency, operation.Payload = protocol.KindAccountPolicy, nil, protocol.CurrencyCode{}, policy.AppendTo(nil)
	return operation
}

// NewLinked returns an operation of a linked kind for the whole of original, with an ID made from number.
// proof may be nil.
func NewLinked(number uint64, kind protocol.OperationKind, original protocol.Original, proof *protocol.EntryProof) protocol.Operation {
	link := protocol.Link{Original: original, Reason: "NARR"}
	if kind == protocol.KindAcceptance {
		link.Reason = ""
	}
	operation := link.BuildOperation(kind)
	operation.ID = NewTransfer(number, 0, 0, 0, 0).ID
	if proof != nil {
		operation.Extensions = operation.Extensions.ReplaceValue(protocol.ExtensionEntryProof, proof.AppendTo(nil))
	}
	return operation
}
