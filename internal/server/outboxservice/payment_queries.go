package outboxservice

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lindqvist-cooperative/ledger/internal/platform/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// A node that lacks a debtor's old IDs pays on the word of its operator or client. A creditor keeps every payment that it
// has received, so the node first asks it. The response needs no proof, since a false one only blocks a payment to its sender.
// See journal/bug-unverifiable-id-pays-twice.md.

// The messages between the nodes of any two members.
const (
	TypePaymentQuery = TypeConfirmation + 1 + iota
	TypePaymentReport
)

const (
	// paymentQueryTimeout is how long a creditor that is down, or of an earlier release, delays a submission.
	paymentQueryTimeout = 1500 * time.Millisecond
	// maxQueriedIDCount is the length of the largest request. It also bounds the IDs per second that a node looks up for all others.
	maxQueriedIDCount = 20_000
)

// queriedPayment has no position in a query.
type queriedPayment struct {
	id       protocol.OperationID
	position uint64
}

// paymentMessage is a query for IDs of debtor, or the report of those that have paid the responder's member.
type paymentMessage struct {
	protocol.Unsigned
	messageType protocol.MessageType
	sequence    uint64
	debtor      protocol.MemberIndex
	payments    []queriedPayment
}

func (m *paymentMessage) GetType() protocol.MessageType { return m.messageType }

func (m *paymentMessage) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint(codec.AppendUint(buffer, m.sequence), m.debtor), m.payments, func(payment queriedPayment, buffer []byte) []byte {
		return codec.AppendUint(append(buffer, payment.id[:]...), payment.position)
	})
}

func readPaymentMessage(reader *codec.Reader) (message paymentMessage) {
	message.sequence, message.debtor = reader.ReadUint("sequence"), protocol.MemberIndex(reader.ReadBounded("debtor", protocol.MaxMemberCount-1))
	message.payments = codec.ReadList(reader, "payment count", maxQueriedIDCount, func(reader *codec.Reader) (payment queriedPayment) {
		reader.ReadInto(payment.id[:])
		payment.position = reader.ReadUint("position")
		return payment
	})
	return message
}

// paymentQuery waits for the first report from one of nodes.
type paymentQuery struct {
	nodes   []protocol.MemberIndex
	reports chan []queriedPayment
}

// paymentQueries holds the open queries by sequence, and limits the work for those of other nodes.
type paymentQueries struct {
	mutex    sync.Mutex
	sequence uint64
	open     map[uint64]paymentQuery
	limiter  *rate.Limiter
}

// newPaymentQueries starts at the time, so that no late report to an earlier process matches a query.
func newPaymentQueries() *paymentQueries {
	return &paymentQueries{sequence: uint64(time.Now().UnixNano()), open: map[uint64]paymentQuery{}, limiter: rate.NewLimiter(maxQueriedIDCount, 2*maxQueriedIDCount)}
}

func (q *paymentQueries) addQuery(query paymentQuery) (sequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sequence++
	q.open[q.sequence] = query
	return q.sequence
}

func (q *paymentQueries) removeQuery(sequence uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.open, sequence)
}

func (q *paymentQueries) deliverReport(sender protocol.MemberIndex, report paymentMessage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if query := q.open[report.sequence]; slices.Contains(query.nodes, sender) {
		delete(q.open, report.sequence)
		query.reports <- report.payments
	}
}

// HandlePaymentFrame processes a TypePaymentQuery or TypePaymentReport from any node.
func (s *Service) HandlePaymentFrame(sender protocol.MemberIndex, messageType protocol.MessageType, payload []byte) error {
	message, err := codec.Decode(payload, readPaymentMessage)
	switch {
	case err != nil:
		return fmt.Errorf("message type %d: %w", messageType, err)
	case messageType == TypePaymentReport:
		s.paymentQueries.deliverReport(sender, message)
		return nil
	case !s.paymentQueries.limiter.AllowN(time.Now(), len(message.payments)+1):
		s.droppedEvents.Inc()
		return nil
	}
	report := &paymentMessage{messageType: TypePaymentReport, sequence: message.sequence, debtor: message.debtor}
	isComplete := s.config.Store.CountGaps() == 0
	for _, payment := range message.payments {
		resolution, err := s.config.Store.ResolveID(protocol.OperationKey{Member: message.debtor, ID: payment.id})
		if isComplete = isComplete && err == nil; err == nil && resolution.IsApplied() && resolution.Entry.Operation.GetCounterparty() == s.config.Self {
			report.payments = append(report.payments, queriedPayment{payment.id, resolution.Entry.Position})
		}
	}
	// Another node of the member may have what this one lacks.
	if isComplete || len(report.payments) > 0 {
		s.config.Send(protocol.NewEnvelope(sender, report))
	}
	return nil
}

// queryCreditors returns the position of each of operations, by index, that its creditor reports as paid.
func (s *Service) queryCreditors(ctx context.Context, operations []protocol.Operation) map[int]uint64 {
	epoch, debtor := s.config.Network.GetCurrentEpoch(), operations[0].Member
	queried := map[protocol.MemberIndex][]queriedPayment{}
	for index := range operations {
		operation := &operations[index]
		creditor := operation.GetCounterparty()
		if memberEffect, _ := operation.Kind.GetEffects(); (memberEffect == protocol.EffectDebit || operation.Kind == protocol.KindIssue) &&
			creditor != s.config.Self && int(creditor) < len(epoch.Members) {
			queried[creditor] = append(queried[creditor], queriedPayment{id: operation.ID})
		}
	}
	queries := map[protocol.MemberIndex]paymentQuery{}
	for _, creditor := range slices.Sorted(maps.Keys(queried)) {
		query := paymentQuery{epoch.ListNodes(creditor), make(chan []queriedPayment, 1)}
		sequence := s.paymentQueries.addQuery(query)
		defer s.paymentQueries.removeQuery(sequence)
		queries[creditor] = query
		s.config.Send(protocol.Envelope{Recipients: query.nodes, Message: &paymentMessage{messageType: TypePaymentQuery, sequence: sequence, debtor: debtor, payments: queried[creditor]}})
	}
	ctx, cancel := context.WithTimeout(ctx, paymentQueryTimeout)
	defer cancel()
	reported := map[protocol.OperationKey]uint64{} // By creditor and ID.
	for creditor, query := range queries {
		var payments []queriedPayment
		select {
		case payments = <-query.reports:
		case <-ctx.Done():
			if len(query.reports) > 0 {
				payments = <-query.reports
			}
		}
		for _, payment := range payments {
			reported[protocol.OperationKey{Member: creditor, ID: payment.id}] = payment.position
		}
	}
	positions := map[int]uint64{}
	for index := range operations {
		if position, isPaid := reported[protocol.OperationKey{Member: operations[index].GetCounterparty(), ID: operations[index].ID}]; isPaid {
			positions[index] = position
		}
	}
	return positions
}

// refusePaidIDs makes options refuse those of operations, which have one member, that were paid in history which the node
// lacks. It returns their errors by index. A batch that has one is refused as a whole.
func (s *Service) refusePaidIDs(ctx context.Context, operations []protocol.Operation, options *outbox.SubmitOptions) (refusals map[int]error) {
	if len(operations) == 0 || options.Refusal != nil || (operations[0].Member == s.config.Self && !s.config.AcceptsUnverifiableIDs) {
		return nil
	}
	uncovered, lacksHistory := errors.AsType[*statestore.PrunedError](s.config.Store.CheckIDCoverage(operations[0].Member))
	if !lacksHistory {
		return nil
	}
	refusals = map[int]error{}
	for index, position := range s.queryCreditors(ctx, operations) {
		if position < uncovered.FirstPosition { // A later entry is within the duplicate window, or the node holds it.
			refusals[index] = &statestore.PrunedError{FirstPosition: uncovered.FirstPosition, FirstSlot: uncovered.FirstSlot, EntryPosition: &position}
		}
	}
	if ctx.Err() != nil {
		options.Refusal = fmt.Errorf("%w: %w", outbox.ErrInterrupted, ctx.Err())
	}
	authorize := options.Authorize
	options.Authorize = func(attempts ...outbox.Attempt) (any, error) {
		switch index := slices.IndexFunc(attempts, func(attempt outbox.Attempt) bool { return refusals[attempt.Index] != nil }); {
		case index >= 0 && len(attempts) == 1:
			return nil, refusals[attempts[index].Index]
		case index >= 0:
			return nil, fmt.Errorf("%w: operation %d was paid before; sign a batch without it", outbox.ErrBatchRefused, attempts[index].Index)
		case authorize == nil:
			return nil, nil
		}
		return authorize(attempts...)
	}
	return refusals
}
