package outboxservice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/internal/core/submission"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The router and the machine never wait for an external signer. They handle its batches without signatures, and the service
// requests each signature when the batch first leaves. A failure is then a lost message, which the router resends.
// See journal/decisions/security/external-signer.md.

// maxQueuedUnsignedCount bounds the messages that wait for signatures. On overflow the message is dropped.
const maxQueuedUnsignedCount = 256

// maxSigningMargin bounds how much earlier the router sends for the sake of the signer. A later batch leaves with its resend.
const maxSigningMargin = 300 * time.Millisecond

// unsignedMessage holds the batches of one submission.BatchMessage that lack their signatures.
type unsignedMessage struct {
	envelope protocol.Envelope
	message  submission.BatchMessage
	queuedAt time.Time
}

type externalSigning struct {
	// ctx ends when the service stops.
	ctx     context.Context
	cancel  context.CancelFunc
	signers map[protocol.PublicKey]*monitoredSigner
	queue   chan unsignedMessage
	// oldestQueuedAt is that of the message that is being signed, or nil.
	oldestQueuedAt atomic.Pointer[time.Time]
	// delay is a time.Duration: a decaying maximum of how long messages waited for their signatures.
	delay atomic.Int64
}

// openExternalSigning adds Config.ExternalSigners to the payment keys.
func (s *Service) openExternalSigning() {
	signing, config := &s.signing, &s.config
	signing.ctx, signing.cancel = context.WithCancel(context.Background())
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lindqvist_external_signer_unavailable", Help: "1 while the signer of the registered payment key is slow, absent or wrong.",
	}, func() float64 {
		if s.CheckSigner() != nil {
			return 1
		}
		return 0
	})
	if len(config.ExternalSigners) == 0 {
		return
	}
	durations := factory.NewHistogram(prometheus.HistogramOpts{Name: "lindqvist_external_signature_seconds", Help: "Duration of a request to the external signer."})
	signing.signers, signing.queue = map[protocol.PublicKey]*monitoredSigner{}, make(chan unsignedMessage, maxQueuedUnsignedCount)
	var signers []protocol.Signer
	for _, signer := range config.ExternalSigners {
		monitored := &monitoredSigner{ExternalSigner: signer, durations: durations, logger: config.Logger}
		signing.signers[signer.GetPublicKey()], signers = monitored, append(signers, monitored)
	}
	config.PaymentSigner, config.CheckSigner = protocol.ExtendKeySet(config.PaymentSigner, signers...), s.CheckKey
}

// CheckKey fails while key belongs to an external signer that cannot sign in time.
func (s *Service) CheckKey(key protocol.PublicKey) error {
	signer := s.signing.signers[key]
	if signer == nil {
		return nil
	}
	err := signer.getFault()
	if queuedAt := s.signing.oldestQueuedAt.Load(); err == nil && queuedAt != nil && time.Since(*queuedAt) > maxSigningDelay {
		err = errSlowSigner
	}
	if err != nil {
		return fmt.Errorf("the external signer of the payment key is unavailable: %w", err)
	}
	return nil
}

// CheckSigner is CheckKey for the registered payment key.
func (s *Service) CheckSigner() error {
	if len(s.signing.signers) == 0 {
		return nil
	}
	return s.CheckKey(s.config.Store.GetHead().Configuration.GetMemberKeys(s.config.Self).Payment)
}

// sendBatches sends the signed batches of message at once, so that a client's batch never waits for the signer, and queues the others.
func (s *Service) sendBatches(envelope protocol.Envelope, message *submission.BatchMessage) {
	if len(s.signing.signers) == 0 {
		s.config.Send(envelope)
		return
	}
	signed, unsigned := *message, *message
	signed.Batches, unsigned.Batches = nil, nil
	for _, batch := range message.Batches {
		if signedBatch := batch.GetSigned(); signedBatch != nil {
			signed.Batches = append(signed.Batches, signedBatch)
		} else {
			unsigned.Batches = append(unsigned.Batches, batch)
		}
	}
	s.sendSigned(envelope, signed)
	if len(unsigned.Batches) > 0 {
		offerEvent(s, s.signing.queue, unsignedMessage{envelope, unsigned, time.Now()})
	}
}

func (s *Service) sendSigned(envelope protocol.Envelope, message submission.BatchMessage) {
	if len(message.Batches) > 0 {
		envelope.Message = &message
		s.config.Send(envelope)
	}
}

// signBatches returns the signed forms of batches. After a failure, which the signer's monitor reports, it omits the unsigned ones.
func (s *Service) signBatches(batches []*protocol.Batch) (signed []*protocol.Batch) {
	var err error
	for _, batch := range batches {
		signedBatch := batch.GetSigned()
		if signedBatch == nil && err == nil {
			signedBatch, err = batch.RequestSigned(s.signing.ctx)
		}
		signed = append(signed, signedBatch)
	}
	return slices.DeleteFunc(signed, func(batch *protocol.Batch) bool { return batch == nil })
}

// runSigning probes the external signers, and signs and sends the queued messages.
func (s *Service) runSigning() error {
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, signer := range s.signing.signers {
		probes.Go(func() { signer.runProbes(s.signing.ctx, s.config.Network.GenesisHash) })
	}
	for {
		select {
		case <-s.signing.ctx.Done():
			return nil
		case queued := <-s.signing.queue:
			if time.Since(queued.queuedAt) > signatureTimeout { // The router has resent its batches since.
				s.droppedEvents.Inc()
				continue
			}
			s.signing.oldestQueuedAt.Store(&queued.queuedAt)
			queued.message.Batches = s.signBatches(queued.message.Batches)
			s.signing.oldestQueuedAt.Store(nil)
			s.sendSigned(queued.envelope, queued.message)
			s.signing.delay.Store(max(s.signing.delay.Load()*7/8, int64(min(time.Since(queued.queuedAt), maxSigningMargin))))
		}
	}
}
