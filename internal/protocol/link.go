package protocol

import (
	"fmt"
	"regexp"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// TimeoutReason is the ISO 20022 code of KindTimeout: a timeout at the creditor's agent.
const TimeoutReason = "AB05"

var reasonPattern = regexp.MustCompile(`^[A-Z0-9]{4}$`)

// ValidateReason requires the form of an ISO 20022 reason code. The code lists change every quarter.
func ValidateReason(reason string) error {
	if !reasonPattern.MatchString(reason) {
		return fmt.Errorf("%.20q is not an ISO 20022 reason code of four upper-case letters or digits, such as AC04", reason)
	}
	return nil
}

// Original is a transfer with a position, as a linked operation repeats it. It is comparable.
type Original struct {
	ID       OperationID
	Position uint64
	// Hash is that of the transfer, so whoever signs the linked operation signs the transfer's memo commitment.
	Hash                        Hash
	Debtor, Creditor            MemberIndex
	DebitAccount, CreditAccount string
	Amount                      uint64
	Currency                    CurrencyCode
}

// NewOriginal returns the Original of the transfer at position.
func NewOriginal(transfer *Operation, position uint64) Original {
	return Original{
		transfer.ID, position, transfer.Hash, transfer.Member, transfer.Creditor,
		string(transfer.DebitAccount), string(transfer.CreditAccount), transfer.Amount, transfer.Currency,
	}
}

// GetKey returns the key of the transfer.
func (o Original) GetKey() OperationKey { return OperationKey{o.Debtor, o.ID} }

// AppendTo appends the encoding of o.
func (o Original) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(o.appendIdentity(buffer), o.Debtor), []byte(o.DebitAccount))
	return append(codec.AppendBytes(codec.AppendUint(buffer, o.Creditor), []byte(o.CreditAccount)), o.Currency[:]...)
}

// ReadOriginal decodes what Original.AppendTo appended.
func ReadOriginal(reader *codec.Reader) Original {
	o := readOriginalIdentity(reader)
	o.Debtor, o.DebitAccount = ReadMemberIndex(reader), string(readAccountName(reader, "debit_account"))
	o.Creditor, o.CreditAccount = ReadMemberIndex(reader), string(readAccountName(reader, "credit_account"))
	o.Currency = readCurrencyCode(reader)
	return o
}

// appendIdentity appends the fields that a linked operation has only in its payload.
func (o Original) appendIdentity(buffer []byte) []byte {
	return codec.AppendUint(o.Hash.AppendTo(codec.AppendUint(append(buffer, o.ID[:]...), o.Position)), o.Amount)
}

func readOriginalIdentity(reader *codec.Reader) (o Original) {
	reader.ReadInto(o.ID[:])
	o.Position, o.Hash, o.Amount = reader.ReadUint("original position"), ReadHash(reader), reader.ReadUint("original amount")
	return o
}

// orientParties exchanges the debtor and the creditor if the creditor signs kind. It is its own inverse.
func (o Original) orientParties(kind OperationKind) Original {
	if kindDefinitions[kind].role == linkedByCreditor {
		o.Debtor, o.DebitAccount, o.Creditor, o.CreditAccount = o.Creditor, o.CreditAccount, o.Debtor, o.DebitAccount
	}
	return o
}

// Link is what an acceptance, refusal, timeout, return, recall or recall's refusal says about its transfer.
// The operation repeats the whole Original, so its postings, events and receipt need no other entry.
type Link struct {
	Original
	Reason string // An ISO 20022 code. It is empty in an acceptance, and only there.
}

// BuildOperation returns the operation of a linked kind, for the whole amount, without its ID, expiry and
// proof. Its Member is the party that must sign it, and its Creditor the other party.
func (l Link) BuildOperation(kind OperationKind) Operation {
	oriented := l.orientParties(kind)
	return Operation{
		Kind: kind, Member: oriented.Debtor, DebitAccount: []byte(oriented.DebitAccount),
		Creditor: oriented.Creditor, CreditAccount: []byte(oriented.CreditAccount),
		Amount: l.Amount, Currency: l.Currency, Payload: append(l.appendIdentity(nil), l.Reason...),
	}
}

// DecodeLink is the inverse of Link.BuildOperation. Only execution checks that the original exists.
func (o *Operation) DecodeLink() (Link, error) {
	if !o.Kind.IsLinked() {
		return Link{}, fmt.Errorf("an operation of type %s has no original", o.Kind)
	}
	return codec.Decode(o.Payload, func(reader *codec.Reader) Link {
		link := Link{readOriginalIdentity(reader), string(reader.ReadRemainder())}
		link.Debtor, link.DebitAccount, link.Currency = o.Member, string(o.DebitAccount), o.Currency
		link.Creditor, link.CreditAccount = o.Creditor, string(o.CreditAccount)
		link.Original = link.orientParties(o.Kind)
		if o.Kind == KindAcceptance {
			if link.Reason != "" {
				reader.Fail("an acceptance has the reason %.20q, expected none", link.Reason)
			}
		} else if err := ValidateReason(link.Reason); err != nil {
			reader.Fail("reason: %w", err)
		}
		return link
	})
}

// GetOriginal returns the transfer that o, the entry at position, is or is linked to.
func (o *Operation) GetOriginal(position uint64) (Original, error) {
	if o.Kind == KindTransfer {
		return NewOriginal(o, position), nil
	}
	link, err := o.DecodeLink()
	return link.Original, err
}

// EntryProof shows that an operation was applied, to a node that no longer holds its entry.
type EntryProof struct {
	Operation Operation
	Position  uint64
	LeafSlot  Slot // As in HashEntry.
	// InclusionPath is the RFC 6962 audit path in the ledger of LedgerSize entries, which must be recent.
	LedgerSize    uint64
	InclusionPath []Hash
}

// AppendTo appends the encoding of p, which is the value of ExtensionEntryProof. It omits a detachable envelope.
func (p *EntryProof) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(p.Operation.AppendCore(buffer), p.Position), p.LeafSlot), p.LedgerSize)
	return codec.AppendList(buffer, p.InclusionPath, Hash.AppendTo)
}

// DecodeEntryProof decodes the value of ExtensionEntryProof.
func DecodeEntryProof(value []byte) (EntryProof, error) {
	return codec.Decode(value, func(reader *codec.Reader) EntryProof {
		return EntryProof{ReadOperation(reader), reader.ReadUint("position"), ReadSlot(reader), reader.ReadUint("ledger size"), codec.ReadList(reader, "path length", 64, ReadHash)}
	})
}
