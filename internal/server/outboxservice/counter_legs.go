package outboxservice

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
)

const (
	// maxConcurrentLegSignatures bounds the counter legs that precede a batch in the signer's queue.
	maxConcurrentLegSignatures = 4
	legSignatureQueueTimeout   = 2 * time.Second
)

// SignCounterLeg returns leg with the key and signature by which the node's member, the creditor of
// exchange, agrees to it. The debtor can spend the result until the expiry, so that has the bounds of
// the member's own payments, and the terms are durable before the signature is returned. requestID identifies
// the submitter and the whole offer. authorize can refuse every request, and learns whether it has permitted that one before.
// It is called before the signer is used, and again with isSigned. Only the second call may charge the offer, since the signer can fail.
func (s *Service) SignCounterLeg(exchange protocol.Operation, leg protocol.CounterLeg, requestID protocol.Hash, authorize func(isRepeat, isSigned bool) error) (protocol.CounterLeg, error) {
	var err error
	s.runStep(func() { leg.Key, err = s.machine.SelectCounterLegKey(&exchange) })
	if err != nil {
		return protocol.CounterLeg{}, err
	}
	if err := s.recordOffer(nil, requestID, func(isRepeat bool) error { return authorize(isRepeat, false) }); err != nil {
		return protocol.CounterLeg{}, err
	}
	message := protocol.BuildSignedMessage(protocol.DomainExchange, s.config.Network.GenesisHash, protocol.GetExchangeTerms(&exchange, &leg))
	if leg.Signature, err = s.requestLegSignature(leg.Key, message); err != nil {
		return protocol.CounterLeg{}, err
	}
	exchange.Memo, exchange.Payload = nil, leg.AppendTo(nil) // The memo is plaintext in protocol version 1.
	if err := s.recordOffer(&exchange, requestID, func(isRepeat bool) error { return authorize(isRepeat, true) }); err != nil {
		return protocol.CounterLeg{}, err
	}
	return leg, nil
}

// requestLegSignature keeps counter legs from filling the connection backlog of an external signer, which would count as its failure.
func (s *Service) requestLegSignature(key protocol.PublicKey, message []byte) (protocol.Signature, error) {
	select {
	case s.legSignatures <- struct{}{}:
		defer func() { <-s.legSignatures }()
	case <-time.After(legSignatureQueueTimeout):
		return protocol.Signature{}, fmt.Errorf("%w: the counter leg waited %s for the signer", outbox.ErrOverloaded, legSignatureQueueTimeout)
	}
	signature, err := protocol.RequestSignature(s.signing.ctx, protocol.SelectSigner(s.config.PaymentSigner, key), message)
	if err != nil {
		return signature, outbox.ErrSignerUnavailable // The status has the cause.
	}
	return signature, nil
}

// recordOffer stores exchange, unless that is nil, if authorize permits it. It does not wait for a blocked write, which then continues in the background.
func (s *Service) recordOffer(exchange *protocol.Operation, requestID protocol.Hash, authorize func(isRepeat bool) error) error {
	select {
	case s.expiries.exchangeSemaphore <- struct{}{}:
	case <-s.expiries.exchangeWrites.GetBlockedSignal():
		return errWriteBlocked
	}
	s.closeMutex.RLock()
	releaseLocks := func() {
		s.closeMutex.RUnlock()
		<-s.expiries.exchangeSemaphore
	}
	isWriting := false
	defer func() {
		if !isWriting {
			releaseLocks()
		}
	}()
	select {
	case <-s.stopped: // The database may be closed.
		return fmt.Errorf("%w: %w", outbox.ErrInterrupted, s.err)
	default:
	}
	isRepeat, err := s.expiries.hasOfferRequest(requestID)
	if err != nil {
		return s.stopOnStoreError(err)
	}
	if err := authorize(isRepeat); err != nil || exchange == nil {
		return err
	}
	isWriting = true
	blockedSignal, result := s.expiries.exchangeWrites.GetBlockedSignal(), make(chan error, 1)
	go func() {
		defer releaseLocks()
		result <- s.stopOnStoreError(s.storeOffer(exchange, requestID))
	}()
	select {
	case err := <-result:
		return err
	case <-blockedSignal:
		return errWriteBlocked
	}
}

// stopOnStoreError stops the service unless err is nil, and returns the error of the request.
func (s *Service) stopOnStoreError(err error) error {
	if err == nil {
		return nil
	}
	s.stopService(err)
	return fmt.Errorf("%w: %w", outbox.ErrInterrupted, err)
}

// ReadSignedExchanges returns up to limit exchanges whose counter leg the node signed, latest expiry
// first. cursor is empty or a previous nextCursor, which is nil after the last exchange.
func (s *Service) ReadSignedExchanges(cursor []byte, limit int) (_ []protocol.Operation, nextCursor []byte, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, nil, fmt.Errorf("%w: %w", outbox.ErrInterrupted, s.err)
	}
	return s.expiries.readExchanges(cursor, limit)
}

// getExchangeKey leaves out the signature, which varies with the memo's encryption. One ID pays once with any of them.
func getExchangeKey(exchange *protocol.Operation) []byte {
	terms := *exchange
	terms.Payload = outbox.GetPayloadContent(exchange)
	digest := sha256.Sum256(terms.AppendTo(nil))
	return append(binary.BigEndian.AppendUint64([]byte{exchangeKeyPrefix}, ^uint64(exchange.ExpiresAtMs)), digest[:]...)
}

func getOfferRequestKey(requestID protocol.Hash) []byte {
	return requestID.AppendTo([]byte{offerRequestKeyPrefix})
}

func (e *expiryStore) hasOfferRequest(requestID protocol.Hash) (bool, error) {
	_, closer, err := e.database.Get(getOfferRequestKey(requestID))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, e.describeError(err)
	}
	return true, closer.Close()
}

func (e *expiryStore) storeExchange(exchange *protocol.Operation, requestID protocol.Hash) error {
	batch := e.database.NewBatch()
	defer batch.Close()
	if err := addExchange(batch, exchange, requestID); err != nil {
		return e.describeError(err)
	}
	return e.commitExchanges(batch)
}

func addExchange(batch *pebbledb.Batch, exchange *protocol.Operation, requestID protocol.Hash) error {
	return errors.Join(batch.Set(getExchangeKey(exchange), exchange.AppendTo(nil), nil), batch.Set(getOfferRequestKey(requestID), nil, nil))
}

func (e *expiryStore) commitExchanges(batch *pebbledb.Batch) error {
	return e.describeError(e.exchangeWrites.RunWrite(e.directory, func() error { return batch.Commit(pebble.Sync) }))
}

func (e *expiryStore) readExchanges(cursor []byte, limit int) (exchanges []protocol.Operation, nextCursor []byte, _ error) {
	iterator, err := e.database.NewIter(&pebble.IterOptions{LowerBound: slices.Concat([]byte{exchangeKeyPrefix}, cursor), UpperBound: []byte{exchangeKeyPrefix + 1}})
	if err != nil {
		return nil, nil, e.describeError(err)
	}
	for iterator.First(); iterator.Valid() && len(exchanges) < limit; iterator.Next() {
		exchange, err := codec.Decode(bytes.Clone(iterator.Value()), protocol.ReadOperation)
		if err != nil {
			return nil, nil, e.describeError(errors.Join(err, iterator.Close()))
		}
		exchanges = append(exchanges, exchange)
	}
	if iterator.Valid() {
		nextCursor = bytes.Clone(iterator.Key()[1:])
	}
	return exchanges, nextCursor, e.describeError(iterator.Close())
}
