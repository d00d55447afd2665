package protocol

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// extensionsFlag is added to the encoded kind of an operation with extensions. No kind of version 1 has it.
const extensionsFlag = 64

// detachableFlag is added to the encoded kind of an operation for which IsDetachable holds.
const detachableFlag = 32

// Operation is the envelope of every ledger command.
type Operation struct {
	Kind          OperationKind
	Currency      CurrencyCode
	Member        MemberIndex // The signing member: the debtor of a transfer.
	Creditor      MemberIndex
	MemoForm      MemoForm
	ID            OperationID
	ExpiresAtMs   int64  // Unix time. The operation executes only at a ledger time up to this.
	Amount        uint64 // Minor units.
	DebitAccount  []byte
	CreditAccount []byte
	Memo          []byte // An encryption envelope, or its descriptor if LacksEnvelope.
	Payload       []byte
	Extensions    Extensions

	// Hash is the SHA-256 of the result of AppendCore. Decoding sets it.
	Hash Hash
}

// GetKey returns the key that the operation consumes.
func (o *Operation) GetKey() OperationKey { return OperationKey{o.Member, o.ID} }

// NeedsVersion2 reports whether o is invalid in an epoch of protocol version 1.
func (o *Operation) NeedsVersion2() bool {
	return kindDefinitions[o.Kind].needsVersion2 || len(o.Extensions) > 0 || o.IsDetachable()
}

// NeedsVersion4 reports whether o is invalid in an epoch before protocol version 4.
func (o *Operation) NeedsVersion4() bool {
	return o.Kind >= KindCancellation || o.IsDetachable() || len(o.Extensions) > maxExtensionsBytes || o.Extensions.needsVersion4()
}

// GetMaxSizeBytes returns an upper bound of the encoded size of o with its envelope.
func (o *Operation) GetMaxSizeBytes() int {
	const maxFixedSizeBytes, maxLengthPrefixBytes = 52, 2
	sizeBytes := maxFixedSizeBytes + len(o.DebitAccount) + len(o.CreditAccount) + o.GetMemoSizeBytes() + len(o.Payload)
	if len(o.Extensions) > 0 {
		sizeBytes += maxLengthPrefixBytes + len(o.Extensions)
	}
	return sizeBytes
}

// expiryMarkerMask is arbitrary, so no scheme of IDs yields two that differ by it. It keeps a UUID's
// variant and turns version 4 into version 8.
var expiryMarkerMask = OperationID{0x6b, 0x1d, 0xe7, 0x52, 0x93, 0xac, 0xc8, 0x3f, 0x25, 0xd1, 0x7a, 0x0e, 0xb6, 0x49, 0xf3, 0x84}

// ToggleExpiryMarker returns the key of the expiry marker for k, or the key that the marker k stands for.
func (k OperationKey) ToggleExpiryMarker() OperationKey {
	subtle.XORBytes(k.ID[:], k.ID[:], expiryMarkerMask[:])
	return k
}

// GetCounterparty returns Creditor, or Member if the operation does not use Creditor.
func (o *Operation) GetCounterparty() MemberIndex {
	isOwnRecord := o.Kind == KindGovernance || o.Kind.IsSignableByNode() || o.Kind == KindCancellation || o.Kind == KindNote || o.Kind == KindFence
	if isOwnRecord || (o.Kind == KindRedeem && len(o.DebitAccount) > 0) {
		return o.Member
	}
	return o.Creditor
}

// AppendTo appends the encoding of o.
func (o *Operation) AppendTo(buffer []byte) []byte {
	return o.appendFieldsAfterMemo(o.appendMemo(o.appendFieldsBeforeMemo(buffer)))
}

func (o *Operation) appendFieldsBeforeMemo(buffer []byte) []byte {
	flaggedKind := o.Kind
	if o.IsDetachable() {
		flaggedKind |= detachableFlag
	}
	if len(o.Extensions) > 0 {
		flaggedKind |= extensionsFlag
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, flaggedKind), o.Member)
	buffer = codec.AppendUint(append(buffer, o.ID[:]...), uint64(o.ExpiresAtMs))
	buffer = codec.AppendUint(codec.AppendBytes(buffer, o.DebitAccount), o.Creditor)
	buffer = codec.AppendUint(codec.AppendBytes(buffer, o.CreditAccount), o.Amount)
	return append(buffer, o.Currency[:]...)
}

func (o *Operation) appendFieldsAfterMemo(buffer []byte) []byte {
	if kindDefinitions[o.Kind].hasPayload {
		buffer = codec.AppendBytes(buffer, o.Payload)
	}
	if len(o.Extensions) > 0 {
		buffer = codec.AppendBytes(buffer, o.Extensions)
	}
	return buffer
}

// ReadOperation decodes an operation, which may lack its envelope, and sets its Hash.
func ReadOperation(reader *codec.Reader) (o Operation) {
	o.readFields(reader, false)
	return o
}

// ReadOversizedOperation is ReadOperation for an operation that may fail CheckExtensionsSize, and that no block may then hold.
func ReadOversizedOperation(reader *codec.Reader) (o Operation) {
	o.readFields(reader, true)
	return o
}

// CheckExtensionsSize returns an error if ReadOperation would refuse the size of the extensions of o.
func (o *Operation) CheckExtensionsSize() error {
	maxSizeBytes := maxExtensionsBytes
	if o.Kind.hasEntryProof() && o.GetPredecessor() == NoPredecessor {
		maxSizeBytes = maxProofExtensionsBytes
	}
	if len(o.Extensions) > maxSizeBytes {
		return fmt.Errorf("extensions size %d exceeds the maximum %d", len(o.Extensions), maxSizeBytes)
	}
	return nil
}

// readFields decodes into o, which is zero. It returns the hash of a detachable envelope.
func (o *Operation) readFields(reader *codec.Reader, allowsOversize bool) (envelopeHash Hash) {
	startOffset := reader.GetOffset()
	flaggedKind := OperationKind(reader.ReadBounded("operation kind", math.MaxUint8))
	if kind := flaggedKind &^ (extensionsFlag | detachableFlag); kind == 0 || kind >= min(KindCount, detachableFlag) {
		reader.Fail("operation kind %d is undefined", flaggedKind)
	} else {
		o.Kind = kind
	}
	o.Member = ReadMemberIndex(reader)
	reader.ReadInto(o.ID[:])
	o.ExpiresAtMs = int64(reader.ReadBounded("expiry", maxUnixMs))
	o.DebitAccount = readAccountName(reader, "debit_account")
	o.Creditor = ReadMemberIndex(reader)
	o.CreditAccount = readAccountName(reader, "credit_account")
	o.Amount = reader.ReadBounded("amount", math.MaxUint64)
	o.Currency = readCurrencyCode(reader)
	beforeMemo := reader.GetBytesSince(startOffset)
	if flaggedKind&detachableFlag != 0 {
		o.readDetachableMemo(reader)
	} else {
		o.Memo = reader.ReadBytes("memo size", MaxMemoBytes)
	}
	memoEndOffset := reader.GetOffset()
	if kindDefinitions[o.Kind].hasPayload {
		o.Payload = reader.ReadBytes("payload size", MaxPayloadBytes)
	}
	if flaggedKind&extensionsFlag != 0 {
		o.Extensions = readExtensions(reader, maxProofExtensionsBytes)
		if err := o.CheckExtensionsSize(); err != nil && !allowsOversize {
			reader.Fail("%w", err)
		}
	}
	if o.MemoForm == MemoDetachable {
		envelopeHash = sha256.Sum256(o.Memo)
		o.Hash = o.hashCore(beforeMemo, &envelopeHash, reader.GetBytesSince(memoEndOffset))
	} else {
		o.Hash = sha256.Sum256(reader.GetBytesSince(startOffset))
	}
	return envelopeHash
}

// maxUnixMs is the end of the year 9999, the last time that RFC 3339 can express.
const maxUnixMs = 253402300799999

func readAccountName(reader *codec.Reader, field string) []byte {
	name := reader.ReadBytes(field, MaxAccountNameBytes)
	if len(name) > 0 {
		if err := ValidateName(name); err != nil {
			reader.Fail("%s: %w", field, err)
		}
	}
	return name
}

func readCurrencyCode(reader *codec.Reader) (code CurrencyCode) {
	if reader.ReadInto(code[:]); code != (CurrencyCode{}) && !code.isValid() {
		reader.Fail("currency %q is not three upper-case letters", code.String())
	}
	return code
}

// CounterLeg is the second leg of an exchange: the operation's Creditor pays its Member. The
// creditor's signature covers both legs, the ID and the expiry, so it is valid for one exchange.
type CounterLeg struct {
	DebitAccount  []byte // An account of the operation's Creditor.
	CreditAccount []byte // An account of the operation's Member.
	Amount        uint64
	Currency      CurrencyCode
	Key           PublicKey // The payment key of the operation's Creditor.
	Signature     Signature // Over GetExchangeTerms in DomainExchange.
}

func (l *CounterLeg) appendTerms(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, l.DebitAccount), l.CreditAccount)
	return append(codec.AppendUint(buffer, l.Amount), l.Currency[:]...)
}

// AppendTo appends the encoding of l, which is the Payload of an exchange.
func (l *CounterLeg) AppendTo(buffer []byte) []byte {
	return append(append(l.appendTerms(buffer), l.Key[:]...), l.Signature[:]...)
}

// DecodeCounterLeg decodes the Payload of an exchange.
func DecodeCounterLeg(payload []byte) (CounterLeg, error) {
	return codec.Decode(payload, func(reader *codec.Reader) (l CounterLeg) {
		l.DebitAccount = readAccountName(reader, "counter debit_account")
		l.CreditAccount = readAccountName(reader, "counter credit_account")
		l.Amount = reader.ReadUint("counter amount")
		l.Currency = readCurrencyCode(reader)
		reader.ReadInto(l.Key[:])
		l.Signature = ReadSignature(reader)
		return l
	})
}

// HasAgreedMemo reports whether the counter leg of an exchange signs its memo.
func (o *Operation) HasAgreedMemo() bool { return o.Extensions.GetValue(ExtensionAgreedMemo) != nil }

// GetExchangeTerms returns the content that the creditor of an exchange signs: the core of the operation
// with the unsigned counter leg as its payload, and with its memo only if HasAgreedMemo.
func GetExchangeTerms(operation *Operation, leg *CounterLeg) []byte {
	terms := *operation
	terms.Payload = leg.appendTerms(nil)
	if !operation.HasAgreedMemo() {
		terms.Memo = nil
	}
	// The debtor's node adds these two after the creditor has signed.
	terms.SetPredecessor(NoPredecessor)
	terms.Extensions = terms.Extensions.ReplaceValue(ExtensionCredential, nil)
	return terms.AppendCore(nil)
}
