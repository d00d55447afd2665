package operationbuilder

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// From protocol version 2 on, a counter leg signs the envelope of the offer's memo. The seed of that envelope
// follows the signature in the signature field, so a program that passes the field on needs no change. From version 4 on,
// the credential of a named token comes last. It is shorter than a seed. A list of credentials is not, so it always follows a seed,
// which is zero without a memo.

// Offer is an exchange as its creditor signs it.
type Offer struct {
	Exchange protocol.Operation
	Leg      protocol.CounterLeg
	memoSeed []byte
}

// BuildOffer validates the terms of an exchange to which creditor is asked to agree.
func BuildOffer(genesisHash protocol.Hash, epoch *protocol.Epoch, creditor protocol.MemberIndex, debtorName string, fields Fields,
	legFields CounterLegFields) (offer Offer, err error) {
	offer.Exchange, offer.Leg, err = parseOffer(epoch, creditor, debtorName, fields, legFields)
	if err != nil || !epoch.IsVersion2() || len(offer.Exchange.Memo) == 0 {
		return offer, err
	}
	seed := memo.GenerateSeed(epoch.Members[offer.Exchange.Member].Keys.Memo, epoch.Members[creditor].Keys.Memo)
	offer.memoSeed = seed[:]
	err = sealAgreedMemo(genesisHash, epoch, &offer.Exchange, seed)
	return offer, err
}

// SetCredential adds the encoded protocol.Credential of the creditor's token to the signed terms, unless it is empty.
func (o *Offer) SetCredential(credential []byte) {
	o.Exchange.Extensions = o.Exchange.Extensions.ReplaceValue(protocol.ExtensionCounterCredential, credential)
}

// BuildMessage returns the message with which the creditor agrees to the offer.
func (o *Offer) BuildMessage(genesisHash protocol.Hash) []byte {
	return protocol.BuildSignedMessage(protocol.DomainExchange, genesisHash, protocol.GetExchangeTerms(&o.Exchange, &o.Leg))
}

// FormatSignature returns the signature field of the counter leg.
func (o *Offer) FormatSignature(signature protocol.Signature) string {
	seed, credential := o.memoSeed, o.Exchange.Extensions.GetValue(protocol.ExtensionCounterCredential)
	if seed == nil && protocol.IsCredentialList(credential) {
		seed = make([]byte, len(memo.Seed{}))
	}
	return hex.EncodeToString(slices.Concat(signature[:], seed, credential))
}

// BuildExchange is BuildOperation for an exchange with its signed counter leg. Unless isSealed, the memo is plaintext.
// The signature selects the form of the exchange, and a new attempt must also pass CheckNewExchange.
func BuildExchange(genesisHash protocol.Hash, epoch *protocol.Epoch, debtor protocol.MemberIndex, fields Fields,
	legFields CounterLegFields) (exchange protocol.Operation, isSealed bool, err error) {
	if exchange, err = BuildOperation(epoch, protocol.KindExchange, debtor, fields); err != nil {
		return exchange, false, err
	}
	var seed, credential []byte
	legFields.Signature, seed, credential = splitSignatureField(legFields.Signature)
	exchange.Extensions = exchange.Extensions.ReplaceValue(protocol.ExtensionCounterCredential, credential)
	leg, err := BuildCounterLeg(epoch, legFields, true)
	exchange.Payload = leg.AppendTo(nil)
	if err == nil && seed != nil {
		err = sealAgreedMemo(genesisHash, epoch, &exchange, memo.Seed(seed))
	}
	return exchange, seed != nil, err
}

// splitSignatureField is the inverse of Offer.FormatSignature. It returns a malformed field unchanged.
func splitSignatureField(field string) (signature string, seed, credential []byte) {
	const signatureSizeBytes, seedSizeBytes = len(protocol.Signature{}), len(memo.Seed{})
	decoded, err := hex.DecodeString(field)
	if err != nil || len(decoded) <= signatureSizeBytes {
		return field, nil, nil
	}
	if credential = decoded[signatureSizeBytes:]; len(credential) >= seedSizeBytes {
		seed, credential = credential[:seedSizeBytes], credential[seedSizeBytes:]
	}
	if protocol.IsCredentialList(credential) && memo.Seed(seed) == (memo.Seed{}) {
		seed = nil
	}
	if _, err := protocol.DecodeCredentials(nil, credential); err != nil && len(credential) > 0 {
		return field, nil, nil
	}
	return field[:hex.EncodedLen(signatureSizeBytes)], seed, credential
}

// CheckNewExchange returns a *FieldError if operation is an exchange whose counter leg has the form of another protocol
// version than that of epoch. The repeat of an earlier attempt needs no such check.
func CheckNewExchange(epoch *protocol.Epoch, operation *protocol.Operation) error {
	switch {
	case operation.Kind != protocol.KindExchange:
	case operation.HasAgreedMemo() && !epoch.IsVersion2():
		return &FieldError{Field: "counter_leg.signature", Reason: "DS0B", Detail: "the signature covers a memo, which needs protocol version 2"}
	case !operation.HasAgreedMemo() && len(operation.Memo) > 0 && epoch.IsVersion2():
		return &FieldError{Field: "counter_leg.signature", Reason: "DS0B", Detail: "the signature covers no memo; the creditor must sign the offer with its memo"}
	}
	return nil
}

func sealAgreedMemo(genesisHash protocol.Hash, epoch *protocol.Epoch, exchange *protocol.Operation, seed memo.Seed) (err error) {
	exchange.Memo, err = seed.Seal(genesisHash, exchange, epoch.Members[exchange.Member].Keys.Memo, epoch.Members[exchange.Creditor].Keys.Memo, exchange.Memo)
	if err != nil {
		invalid := &FieldError{Field: "memo", Reason: "DS0B", Detail: fmt.Sprintf("encrypt the agreed memo: %v", err)}
		if errors.Is(err, memo.ErrUnknownGeneration) {
			return errors.Join(invalid, err)
		}
		return invalid
	}
	exchange.Extensions = exchange.Extensions.ReplaceValue(protocol.ExtensionAgreedMemo, []byte{1})
	return nil
}
