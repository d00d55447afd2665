package operationbuilder

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
)

// From protocol version 2 on, a counter leg signs the envelope of the offer's memo. The seed of that envelope
// follows the signature in the signature field, so a program that passes the field on needs no change.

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

// BuildMessage returns the message with which the creditor agrees to the offer.
func (o *Offer) BuildMessage(genesisHash protocol.Hash) []byte {
	return protocol.BuildSignedMessage(protocol.DomainExchange, genesisHash, protocol.GetExchangeTerms(&o.Exchange, &o.Leg))
}

// FormatSignature returns the signature field of the counter leg.
func (o *Offer) FormatSignature(signature protocol.Signature) string {
	return hex.EncodeToString(append(signature[:], o.memoSeed...))
}

// BuildExchange is BuildOperation for an exchange with its signed counter leg. Unless isSealed, the memo is plaintext.
// The signature selects the form of the exchange, and a new attempt must also pass CheckNewExchange.
func BuildExchange(genesisHash protocol.Hash, epoch *protocol.Epoch, debtor protocol.MemberIndex, fields Fields,
	legFields CounterLegFields) (exchange protocol.Operation, isSealed bool, err error) {
	if exchange, err = BuildOperation(epoch, protocol.KindExchange, debtor, fields); err != nil {
		return exchange, false, err
	}
	const signatureSizeBytes = len(protocol.Signature{})
	decoded, err := hex.DecodeString(legFields.Signature)
	hasSeed := err == nil && len(decoded) == signatureSizeBytes+len(memo.Seed{})
	if hasSeed {
		legFields.Signature = legFields.Signature[:hex.EncodedLen(signatureSizeBytes)]
	}
	leg, err := BuildCounterLeg(epoch, legFields, true)
	exchange.Payload = leg.AppendTo(nil)
	if err == nil && hasSeed {
		err = sealAgreedMemo(genesisHash, epoch, &exchange, memo.Seed(decoded[signatureSizeBytes:]))
	}
	return exchange, hasSeed, err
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
