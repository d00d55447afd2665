package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

// batchOverheadBytes bounds a batch's key, reference, operation count and signature.
const batchOverheadBytes = 192

// Signer signs one member's operations without contacting a node. It is safe for concurrent use if
// its key is. Its batches cite the reference block of the Network that it was made from, so replace
// it well within that network's maximum lifetime (an hour by default). Until then its memory holds a
// key that decrypts the memos it has encrypted.
type Signer struct {
	key         crypto.Signer
	publicKey   protocol.PublicKey
	member      protocol.MemberIndex
	genesisHash protocol.Hash
	epoch       *protocol.Epoch
	reference   protocol.Reference
	sealer      *memo.Sealer
	timing      protocol.Timing // Has only the duplicate window.

	verifiableLimiter *rate.Limiter

	referenceTime, createdAt     time.Time
	defaultLifetime, maxLifetime time.Duration
}

// NewSigner returns a signer for member. network is a fresh result of Client.GetNetwork, and key is
// the member's Ed25519 payment key: an ed25519.PrivateKey or a handle to a hardware module.
func NewSigner(network Network, member string, key crypto.Signer) (*Signer, error) {
	signer := &Signer{
		key:             key,
		reference:       protocol.Reference{Slot: protocol.Slot(network.Reference.Slot)},
		referenceTime:   network.Reference.Time,
		timing:          protocol.Timing{DuplicateWindowMs: network.DuplicateWindowMs},
		createdAt:       time.Now(),
		defaultLifetime: time.Duration(network.DefaultLifetimeMs) * time.Millisecond,
		maxLifetime:     time.Duration(network.MaxLifetimeMs) * time.Millisecond,
	}
	configuration, err := buildConfiguration(network)
	err = errors.Join(err, signer.genesisHash.UnmarshalText([]byte(network.GenesisHash)), signer.reference.Block.UnmarshalText([]byte(network.Reference.Block)))
	if err != nil {
		return nil, fmt.Errorf("invalid network description: %w", err)
	}
	signer.epoch, signer.sealer = protocol.NewEpoch(signer.genesisHash, configuration), memo.NewSealer(signer.genesisHash)
	signer.verifiableLimiter = memo.NewVerifiableLimiter()
	var isMember bool
	if signer.member, isMember = signer.epoch.FindMember(member); !isMember {
		return nil, fmt.Errorf("%q is not a member of %s", member, network.Name)
	}
	publicKey, isEd25519 := key.Public().(ed25519.PublicKey)
	if !isEd25519 {
		return nil, fmt.Errorf("the key has type %T, expected ed25519.PublicKey", key.Public())
	}
	if expected := network.Members[signer.member].PaymentKey; hex.EncodeToString(publicKey) != expected {
		return nil, fmt.Errorf("key %x is not the payment key %s of %s", publicKey, expected, member)
	}
	signer.publicKey = protocol.PublicKey(publicKey)
	return signer, nil
}

// buildConfiguration returns the part of a configuration that signing needs.
func buildConfiguration(network Network) (*protocol.Configuration, error) {
	configuration := &protocol.Configuration{ProtocolVersion: network.ProtocolVersion}
	for index, member := range network.Members {
		if member.Index != index {
			return nil, fmt.Errorf("member %q has index %d, expected %d", member.Name, member.Index, index)
		}
		memoKeys := make([]protocol.PublicKey, len(member.MemoKeys))
		for keyIndex, key := range member.MemoKeys {
			if err := memoKeys[keyIndex].UnmarshalText([]byte(key)); err != nil {
				return nil, fmt.Errorf("memo key of %q: %w", member.Name, err)
			}
		}
		configuration.Members = append(configuration.Members, &protocol.Member{Name: member.Name, Keys: protocol.MemberKeys{Memo: memoKeys}})
	}
	for _, currency := range network.Currencies {
		code, err := protocol.ParseCurrencyCode(currency.Code)
		if err != nil {
			return nil, err
		}
		configuration.Currencies = append(configuration.Currencies, protocol.Currency{Code: code, Exponent: currency.Exponent})
	}
	return configuration, nil
}

// SignTransfers encrypts the memos and signs the transfers, in order, in as few batches as the size
// limits allow. It signs nothing if a transfer is invalid.
func (s *Signer) SignTransfers(transfers ...TransferRequest) ([]SignedBatch, error) {
	operations := make([]protocol.Operation, len(transfers))
	for index, transfer := range transfers {
		var err error
		if operations[index], err = s.buildOperation(protocol.KindTransfer, transfer); err != nil {
			return nil, fmt.Errorf("transfer %d: %w", index, err)
		}
	}
	var batches []SignedBatch
	for len(operations) > 0 {
		count := countBatchOperations(operations)
		batch, err := s.signBatch(operations[:count])
		if err != nil {
			return nil, err
		}
		batches, operations = append(batches, batch), operations[count:]
	}
	return batches, nil
}

// countBatchOperations returns how many leading operations fit in one batch.
func countBatchOperations(operations []protocol.Operation) int {
	operations = operations[:min(len(operations), protocol.MaxBatchOperationCount)]
	sizeBytes := batchOverheadBytes
	var encoded []byte
	for index := range operations {
		encoded = operations[index].AppendTo(encoded[:0])
		if sizeBytes += len(encoded); sizeBytes > protocol.MaxBatchSizeBytes {
			return index
		}
	}
	return len(operations)
}

// SignCounterLeg agrees to an offer as its creditor, and returns the counter leg with its signature.
func (s *Signer) SignCounterLeg(offer ExchangeOffer) (CounterLeg, error) {
	if maxExpiry := s.referenceTime.Add(time.Since(s.createdAt) + s.maxLifetime); offer.ExpiresAt.After(maxExpiry) {
		return CounterLeg{}, fmt.Errorf("expires_at %s is beyond the maximum lifetime, which ends at %s", offer.ExpiresAt.Format(time.RFC3339), maxExpiry.Format(time.RFC3339))
	}
	leg := offer.CounterLeg
	terms, err := operationbuilder.BuildOffer(s.genesisHash, s.epoch, s.member, offer.Debtor,
		operationbuilder.Fields(offer.TransferRequest), operationbuilder.CounterLegFields(leg))
	if err != nil {
		return CounterLeg{}, err
	}
	signature, err := s.signMessage(terms.BuildMessage(s.genesisHash))
	if err != nil {
		return CounterLeg{}, err
	}
	leg.Key, leg.Signature = s.publicKey.String(), terms.FormatSignature(signature)
	return leg, nil
}

// SignExchange signs, as its debtor, an exchange whose counter leg the creditor has signed.
func (s *Signer) SignExchange(exchange ExchangeRequest) (SignedBatch, error) {
	operation, isSealed, err := operationbuilder.BuildExchange(s.genesisHash, s.epoch, s.member,
		operationbuilder.Fields(exchange.TransferRequest), operationbuilder.CounterLegFields(exchange.CounterLeg))
	if err == nil {
		err = operationbuilder.CheckNewExchange(s.epoch, &operation)
	}
	if err != nil || !isSealed {
		return s.completeAndSign(operation, err)
	}
	if err := s.checkExpiry(&operation); err != nil {
		return SignedBatch{}, err
	}
	return s.signBatch([]protocol.Operation{operation})
}

// SignOpenAccount signs the opening of an account.
func (s *Signer) SignOpenAccount(account OpenAccountRequest) (SignedBatch, error) {
	return s.signOperation(protocol.KindOpenAccount, TransferRequest{ID: account.ID, CreditAccount: account.Account, Currency: account.Currency, ExpiresAt: account.ExpiresAt})
}

// SignIssuance signs an issuance.
func (s *Signer) SignIssuance(issue IssueRequest) (SignedBatch, error) {
	return s.signOperation(protocol.KindIssue, TransferRequest{ID: issue.ID, Creditor: issue.Creditor, CreditAccount: issue.CreditAccount,
		Amount: issue.Amount, Currency: issue.Currency, Memo: issue.Memo, ExpiresAt: issue.ExpiresAt})
}

// SignRedemption signs a redemption.
func (s *Signer) SignRedemption(redemption RedeemRequest) (SignedBatch, error) {
	return s.signOperation(protocol.KindRedeem, TransferRequest{ID: redemption.ID, DebitAccount: redemption.DebitAccount, Creditor: redemption.RemovedMember,
		Amount: redemption.Amount, Currency: redemption.Currency, Memo: redemption.Memo, ExpiresAt: redemption.ExpiresAt})
}

func (s *Signer) signOperation(kind protocol.OperationKind, fields TransferRequest) (SignedBatch, error) {
	return s.completeAndSign(operationbuilder.BuildOperation(s.epoch, kind, s.member, operationbuilder.Fields(fields)))
}

// completeAndSign signs the result of a builder as a batch.
func (s *Signer) completeAndSign(operation protocol.Operation, buildErr error) (SignedBatch, error) {
	operation, err := s.completeOperation(operation, buildErr)
	if err != nil {
		return SignedBatch{}, err
	}
	return s.signBatch([]protocol.Operation{operation})
}

func (s *Signer) buildOperation(kind protocol.OperationKind, transfer TransferRequest) (protocol.Operation, error) {
	if transfer.DuplicateCheck != nil {
		return protocol.Operation{}, &operationbuilder.FieldError{Field: "duplicate_check", Reason: "CH17", Detail: "only the member's node can check a transfer"}
	}
	return s.completeOperation(operationbuilder.BuildOperation(s.epoch, kind, s.member, operationbuilder.Fields(transfer)))
}

// completeOperation sets the expiry and encrypts the memo of the result of a builder.
func (s *Signer) completeOperation(operation protocol.Operation, err error) (protocol.Operation, error) {
	if err != nil {
		return operation, err
	}
	if operation.ExpiresAtMs == 0 {
		// Ledger time is estimated from the reference and a duration, never from the local wall clock.
		operation.ExpiresAtMs = s.referenceTime.Add(time.Since(s.createdAt) + s.defaultLifetime).UnixMilli()
		if time.Since(s.createdAt) < s.maxLifetime/2 {
			operation.ExpiresAtMs = min(operation.ExpiresAtMs, s.referenceTime.Add(s.maxLifetime).UnixMilli())
		}
		if settleByMs, isPresent := operation.GetSettleByMs(); isPresent {
			operation.ExpiresAtMs = min(operation.ExpiresAtMs, settleByMs)
		}
	}
	if err := s.checkExpiry(&operation); err != nil {
		return operation, err
	}
	members := s.epoch.Members
	debtorKeys, creditorKeys := members[s.member].Keys.Memo, members[operation.Creditor].Keys.Memo
	if len(operation.Memo) > 0 && s.epoch.IsVersion3() && s.verifiableLimiter.Allow() {
		operation.Memo, err = memo.SealVerifiable(s.genesisHash, &operation, debtorKeys, creditorKeys, operation.Memo)
	} else {
		operation.Memo, err = s.sealer.Seal(&operation, debtorKeys, creditorKeys, operation.Memo)
	}
	if s.epoch.IsVersion4() {
		operation.MarkDetachable()
	}
	return operation, err
}

func (s *Signer) checkExpiry(operation *protocol.Operation) error {
	if limit := s.referenceTime.Add(s.maxLifetime); operation.ExpiresAtMs > limit.UnixMilli() {
		return fmt.Errorf("expires_at %s is after %s, the limit of this signer's reference block: use an earlier expiry or a new signer",
			time.UnixMilli(operation.ExpiresAtMs).UTC().Format(time.RFC3339), limit.Format(time.RFC3339))
	}
	return nil
}

func (s *Signer) signBatch(operations []protocol.Operation) (SignedBatch, error) {
	batch, err := protocol.BuildBatch(s.genesisHash, s.publicKey, s.reference, operations, s.signMessage)
	if err != nil {
		return SignedBatch{}, err
	}
	return SignedBatch{Encoded: slices.Clip(batch.Encoded)}, nil
}

func (s *Signer) signMessage(message []byte) (protocol.Signature, error) {
	signature, err := s.key.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return protocol.Signature{}, err
	}
	if len(signature) != ed25519.SignatureSize {
		return protocol.Signature{}, fmt.Errorf("the key returned a signature of %d bytes, expected %d", len(signature), ed25519.SignatureSize)
	}
	return protocol.Signature(signature), nil
}
