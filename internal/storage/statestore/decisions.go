package statestore

import (
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
	"github.com/lindqvist-cooperative/ledger/internal/storage/pebbledb"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// decisionDirectory is the index from the position of a reserved transfer to that of its decision. It is
// derived from the chain log, and exists from the ledger's first reservation on.
const decisionDirectory = "decisions"

// The keys of the decision index.
const (
	ownDecisionKeyPrefix   = 'o' // The member is a party, so pruning keeps it.
	otherDecisionKeyPrefix = 'x'
	indexedSizeKey         = 'n' // The ledger size up to which the index is durable.
)

// ReservationState is what became of a reserved transfer.
type ReservationState struct {
	// Decision is the acceptance, refusal or timeout. It is nil while the reservation is open.
	Decision *ledger.Entry
	// DeadlineSlot is set while the reservation is open.
	DeadlineSlot protocol.Slot
}

// FindDecision returns the state of the committed entry at position, which reserved transfer. It returns a
// PrunedError if the store does not hold the decision.
func (s *ledgerReader) FindDecision(transfer *protocol.Operation, position uint64) (ReservationState, error) {
	head := s.waitForAppliedHead()
	if reservation, isOpen := head.Records.FindReservation(transfer.GetKey()); isOpen && reservation.Position == position {
		return ReservationState{DeadlineSlot: head.Records.GetDeadlineSlot(reservation)}, nil
	}
	decisionPosition, isFound, err := readFirstValue(&s.decisions, s.getDecisionKey(transfer, position), nil, readPosition)
	var decision ledger.Entry
	switch {
	case err != nil:
	case !isFound:
		err = s.GetCoverage().newError()
	case memberhistory.IsParty(s.config.Self, transfer):
		decision, err = s.readOwnEntry(head, decisionPosition)
	default:
		decision, err = s.readEntry(head, decisionPosition)
	}
	if pruned, isPruned := errors.AsType[*PrunedError](err); isPruned {
		pruned.EntryPosition = &position
	}
	if err != nil {
		return ReservationState{}, err
	}
	return ReservationState{Decision: &decision}, nil
}

// getDecisionKey takes the reserved transfer or its decision, which have the same parties.
func (s *ledgerReader) getDecisionKey(operation *protocol.Operation, reservedPosition uint64) []byte {
	if memberhistory.IsParty(s.config.Self, operation) {
		return getNumberKey(ownDecisionKeyPrefix, reservedPosition)
	}
	return getNumberKey(otherDecisionKeyPrefix, reservedPosition)
}

// indexDecisions adds the decisions among entries to the index.
func (s *ledgerReader) indexDecisions(entries iter.Seq[ledger.Entry], options *pebble.WriteOptions) error {
	var decisions []ledger.Entry
	for entry := range entries {
		if entry.Operation.Kind.IsDecision() && entry.Outcome == protocol.OutcomeApplied {
			decisions = append(decisions, entry)
		}
	}
	if len(decisions) == 0 {
		return nil
	}
	return s.writeDecisionIndex(options, func(batch *pebbledb.Batch) (err error) {
		for _, decision := range decisions {
			original, decodeErr := decision.Operation.DecodeLink()
			err = errors.Join(err, decodeErr, batch.Set(s.getDecisionKey(decision.Operation, original.Position), codec.AppendUint(nil, decision.Position), nil))
		}
		return err
	})
}

func (s *ledgerReader) writeDecisionIndex(options *pebble.WriteOptions, fillBatch func(*pebbledb.Batch) error) error {
	return s.decisions.useDatabase(func(database *pebbledb.DB) error {
		batch := database.NewBatch()
		defer batch.Close()
		if err := fillBatch(batch); err != nil {
			return err
		}
		return s.stopOnError(batch.Commit(options))
	})
}

// syncDecisionIndex makes the index durable up to summary, and deletes the pruned decisions of other members.
func (s *ledgerReader) syncDecisionIndex(summary *ledger.Summary) error {
	if !summary.Records.HasEverReserved() {
		return nil
	}
	oldest := s.GetCoverage()
	if len(oldest.earlierRanges) > 0 {
		oldest = oldest.earlierRanges[0].Coverage
	}
	return s.writeDecisionIndex(pebble.Sync, func(batch *pebbledb.Batch) error {
		return errors.Join(
			batch.DeleteRange([]byte{otherDecisionKeyPrefix}, getNumberKey(otherDecisionKeyPrefix, oldest.FirstPosition), nil),
			batch.Set([]byte{indexedSizeKey}, codec.AppendUint(nil, summary.Checkpoint.LedgerSize), nil),
		)
	})
}

// readDecisionIndexSize returns the ledger size up to which the index has every decision.
func (s *ledgerReader) readDecisionIndexSize(savepoint *ledger.Summary) (uint64, error) {
	if !savepoint.Records.HasEverReserved() {
		return savepoint.Checkpoint.LedgerSize, nil
	}
	ledgerSize, _, err := readFirstValue(&s.decisions, []byte{indexedSizeKey}, nil, readPosition)
	return ledgerSize, err
}
