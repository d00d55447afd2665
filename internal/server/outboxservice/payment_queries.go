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

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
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
	// paymentQueryTimeout is how long a creditor that is down, or of an earlier release, delays another member's batch.
	paymentQueryTimeout = 1500 * time.Millisecond
	// ownPaymentQueryTimeout is that of the node's member, whose payment is then refused. It exceeds the longest round trip plus incompleteReportDelay.
	ownPaymentQueryTimeout = 3 * time.Second
	// incompleteReportDelay lets another node of the creditor, which may have the whole history, report first.
	incompleteReportDelay = 500 * time.Millisecond
	// reservedQueriedIDCount is what each node may query at once, and within 10 s, whatever the others do.
	reservedQueriedIDCount = 1000
	// maxQueriedIDCount is the length of the largest request. It also bounds the IDs per second that a node looks up for all others.
	maxQueriedIDCount = 20_000
)

var errUnreported = fmt.Errorf("%w: this node lacks history in which the ID may have been paid, and the creditor's nodes have not reported whether it was; %w",
	outbox.ErrUndetermined, outbox.ErrPostponedRow)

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
	reserves map[protocol.MemberIndex]*rate.Limiter
}

// newPaymentQueries starts at the time, so that no late report to an earlier process matches a query.
func newPaymentQueries() *paymentQueries {
	return &paymentQueries{
		sequence: uint64(time.Now().UnixNano()), open: map[uint64]paymentQuery{},
		limiter: rate.NewLimiter(maxQueriedIDCount, 2*maxQueriedIDCount), reserves: map[protocol.MemberIndex]*rate.Limiter{},
	}
}

// allowQuery charges sender for idCount look-ups, and reports whether they are within the limits.
func (q *paymentQueries) allowQuery(sender protocol.MemberIndex, idCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reserves[sender] == nil {
		q.reserves[sender] = rate.NewLimiter(reservedQueriedIDCount/10, reservedQueriedIDCount)
	}
	return q.limiter.AllowN(time.Now(), idCount) || q.reserves[sender].AllowN(time.Now(), idCount)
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
	case !s.paymentQueries.allowQuery(sender, len(message.payments)+1):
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
	// Another node of the member may have what this one lacks, and so will this one unless it has given up its backfill.
	if envelope := protocol.NewEnvelope(sender, report); isComplete || len(report.payments) > 0 {
		s.config.Send(envelope)
	} else if s.config.AcceptsUnverifiableIDs {
		time.AfterFunc(incompleteReportDelay, func() { s.config.Send(envelope) })
	}
	return nil
}

// queryCreditors returns the position of each of operations, by index, that its creditor reports as paid. For operations
// of the node's member, it also returns the indexes of those whose creditor has not reported, but can later.
func (s *Service) queryCreditors(ctx context.Context, operations []protocol.Operation) (positions map[int]uint64, unreported []int) {
	epoch, debtor := s.config.Network.GetCurrentEpoch(), operations[0].Member
	queried := map[protocol.MemberIndex][]queriedPayment{}
	indexes := map[protocol.MemberIndex][]int{}
	for index := range operations {
		operation := &operations[index]
		creditor := operation.GetCounterparty()
		if memberEffect, _ := operation.Kind.GetEffects(); (memberEffect == protocol.EffectDebit || operation.Kind == protocol.KindIssue) &&
			creditor != s.config.Self && int(creditor) < len(epoch.Members) {
			queried[creditor] = append(queried[creditor], queriedPayment{id: operation.ID})
			indexes[creditor] = append(indexes[creditor], index)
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
	timeout := paymentQueryTimeout
	if debtor == s.config.Self {
		timeout = ownPaymentQueryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reported := map[protocol.OperationKey]uint64{} // By creditor and ID.
	for creditor, query := range queries {
		var payments []queriedPayment
		select {
		case payments = <-query.reports:
		case <-ctx.Done():
			if len(query.reports) > 0 {
				payments = <-query.reports
			} else if debtor == s.config.Self && s.canReport(epoch, creditor) {
				unreported = append(unreported, indexes[creditor]...)
			}
		}
		for _, payment := range payments {
			reported[protocol.OperationKey{Member: creditor, ID: payment.id}] = payment.position
		}
	}
	positions = map[int]uint64{}
	for index := range operations {
		if position, isPaid := reported[protocol.OperationKey{Member: operations[index].GetCounterparty(), ID: operations[index].ID}]; isPaid {
			positions[index] = position
		}
	}
	return positions, unreported
}

// canReport is false for a creditor that cannot be paid.
func (s *Service) canReport(epoch *protocol.Epoch, creditor protocol.MemberIndex) bool {
	return epoch.IsActive(creditor)
}

// refusePaidIDs makes options refuse those of operations, which have one member, that were paid in history which the node
// lacks, or of which it cannot tell that yet. It returns their errors by index. A batch that has one is refused as a whole.
func (s *Service) refusePaidIDs(ctx context.Context, operations []protocol.Operation, options *outbox.SubmitOptions) (refusals map[int]error) {
	if len(operations) == 0 || options.Refusal != nil || (operations[0].Member == s.config.Self && !s.config.AcceptsUnverifiableIDs) {
		return nil
	}
	uncovered, lacksHistory := errors.AsType[*statestore.PrunedError](s.config.Store.CheckIDCoverage(operations[0].Member))
	if !lacksHistory {
		return nil
	}
	refusals = map[int]error{}
	positions, unreported := s.queryCreditors(ctx, operations)
	for _, index := range unreported {
		refusals[index] = errUnreported
	}
	for index, position := range positions {
		if position < uncovered.FirstPosition { // A later entry is within the duplicate window, or the node holds it.
			refusals[index] = &statestore.PrunedError{FirstPosition: uncovered.FirstPosition, FirstSlot: uncovered.FirstSlot, EntryPosition: &position}
		}
	}
	if ctx.Err() != nil {
		options.Refusal = fmt.Errorf("%w: %w", outbox.ErrInterrupted, ctx.Err())
	}
	authorize := options.Authorize
	options.Authorize = func(indexes ...int) error {
		switch offset := slices.IndexFunc(indexes, func(index int) bool { return refusals[index] != nil }); {
		case offset >= 0 && (len(indexes) == 1 || errors.Is(refusals[indexes[offset]], errUnreported)):
			return refusals[indexes[offset]]
		case offset >= 0:
			return fmt.Errorf("%w: operation %d was paid before; sign a batch without it", outbox.ErrBatchRefused, indexes[offset])
		case authorize == nil:
			return nil
		}
		return authorize(indexes...)
	}
	return refusals
}
