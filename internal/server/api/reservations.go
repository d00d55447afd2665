package api

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore/memberhistory"
)

// isAwaitingDecision reports whether state is an open reservation, and the request's wait has not ended.
func (s *queryService) isAwaitingDecision(ctx context.Context, state outbox.State, options responseOptions) bool {
	return state.Status == outbox.StatusReserved && ctx.Err() == nil && time.Now().Before(options.waitDeadline) && s.canWait() &&
		s.checkLedgerContinues(state) == nil && s.Store.GetHead().Records.IsReserved(state.Operation.GetKey())
}

// repeatAfterCommits calls step at once, after each commit and at the end of the request's wait, while step returns true.
func (s *queryService) repeatAfterCommits(ctx context.Context, options responseOptions, step func() bool) {
	ctx, cancel := context.WithDeadline(ctx, options.waitDeadline)
	defer cancel()
	for waitErr := error(nil); ; {
		height := s.Store.GetHead().Height
		shouldRepeat := step()
		if !shouldRepeat || waitErr != nil {
			return
		}
		waitErr = s.Store.WaitForCommit(ctx, height)
	}
}

// waitForDecision returns once isAwaitingDecision is false.
func (s *queryService) waitForDecision(ctx context.Context, state outbox.State, options responseOptions) {
	if state.Status == outbox.StatusReserved {
		s.repeatAfterCommits(ctx, options, func() bool { return s.isAwaitingDecision(ctx, state, options) })
	}
}

// describeCurrentState is describeStateAtHead for a response that names no checkpoint.
func (s *queryService) describeCurrentState(state outbox.State, omitMemo bool) (client.Operation, error) {
	description, err := s.describeStateAtHead(state, omitMemo)
	if err == nil && description.Status == client.StatusReserved {
		err = s.checkLedgerContinues(state)
	}
	return description, err
}

// describeStateAtHead adds what later entries made of a transfer: its decision and its returns. Ledger pages
// and events use describeEntry, whose result never changes.
func (s *queryService) describeStateAtHead(state outbox.State, omitMemo bool) (client.Operation, error) {
	description, err := s.describeEntry(state, omitMemo)
	if err != nil {
		return description, err
	}
	operation := state.Operation
	if state.Status == outbox.StatusReserved {
		reservation, err := s.Store.FindDecision(operation, state.Position)
		if err != nil || reservation.Decision == nil {
			description.DecisionDeadline = s.Network.GetSlotTime(reservation.DeadlineSlot)
			return description, err
		}
		var status string
		status, description.Reason, description.ReasonDetail = receiptbuilder.DescribeDecision(reservation.Decision.Operation)
		description.Status, description.DecisionPosition = client.Status(status), &reservation.Decision.Position
		description.DecisionTime = s.Network.GetSlotTime(reservation.Decision.Slot)
		if s.Store.GetHead().Configuration.IsVersion4() {
			description.RetryID = receiptbuilder.DescribeRetryID(status, operation.ID)
		}
	}
	if description.Status == client.StatusFinal {
		amount, err := s.sumReturns(operation, state.Position)
		if err != nil {
			return description, err
		} else if amount > 0 {
			description.ReturnedAmount = s.formatMoney(amount, operation.Currency)
		}
	}
	return description, nil
}

// mayBePaid reports whether state is final, or a reservation that has not been released.
func (s *queryService) mayBePaid(state outbox.State) bool {
	if state.Status != outbox.StatusReserved {
		return state.Status == outbox.StatusFinal
	}
	reservation, _ := s.Store.FindDecision(state.Operation, state.Position) // The description of state reports an error.
	return reservation.Decision == nil || reservation.Decision.Operation.Kind == protocol.KindAcceptance
}

// checkLedgerContinues returns a 410 for reserved, which is open, on the node of a removed member, whose ledger has ended.
func (s *queryService) checkLedgerContinues(reserved outbox.State) error {
	head := s.Store.GetHead()
	if members := head.Configuration.Members; int(s.Self) >= len(members) || members[s.Self].State != protocol.MemberRemoved {
		return nil
	}
	outlook := "and this node cannot read its decision; do not pay again, and ask the node of another member"
	// A removal is permanent. A removed creditor can sign no acceptance, and from protocol version 4 on, that of a removed debtor's transfer is rejected.
	isUnacceptable := reserved.Operation.Creditor == s.Self || (reserved.Operation.Member == s.Self && head.Configuration.IsVersion4())
	if isUnacceptable && head.Records.IsReserved(reserved.Operation.GetKey()) {
		outlook = "so it can no longer be accepted, and will not be paid; for the refusal or timeout that ends it, ask the node of another member"
	}
	problem := newProblem(http.StatusGone, client.CodeHistoryPruned, "transfer %s was still reserved when this member was removed at ledger size %d, %s",
		reserved.Operation.ID, head.Checkpoint.LedgerSize, outlook)
	problem.Position = &reserved.Position
	return problem
}

// openEntryMemo is openMemo, except that an applied decision has the memo of its transfer.
func (s *queryService) openEntryMemo(operation *protocol.Operation, outcome protocol.Outcome) (text string, isUnreadable bool, _ error) {
	if operation.Kind.IsDecision() && outcome == protocol.OutcomeApplied && memberhistory.IsParty(s.Self, operation) {
		return s.openOriginalMemo(operation)
	}
	return s.openMemo(operation)
}

// openOriginalMemo is openMemo for the transfer that linked names. The member must be a party, and linked must be applied.
func (s *queryService) openOriginalMemo(linked *protocol.Operation) (text string, isUnreadable bool, _ error) {
	transfer, err := s.readOriginal(linked)
	if transfer == nil {
		return "", false, err
	}
	return s.openMemo(transfer)
}

// readOriginal returns the transfer of openOriginalMemo, or nil.
func (s *queryService) readOriginal(linked *protocol.Operation) (*protocol.Operation, error) {
	link, _ := linked.DecodeLink() // Execution decoded it.
	transfer, err := s.Store.ReadOwnEntry(link.Position)
	if pruned, isPruned := errors.AsType[*statestore.PrunedError](err); isPruned {
		problem := newRefusal(http.StatusGone, client.CodeHistoryPruned, "the memo of %s %s is in transfer %s at position %d, which this node has not recovered yet; "+
			"repeat the request when history.member_gaps in its status is empty, or use a token without the scope read_memos%s",
			linked.Kind, linked.ID, link.ID, link.Position, s.describeStalledBackfill())
		problem.AvailableFrom = s.describePruned(pruned).AvailableFrom
		return nil, problem
	} else if errors.Is(err, statestore.ErrOutOfRange) {
		return nil, nil // linked is tentative, and this node has not committed the transfer.
	} else if err != nil {
		return nil, err
	} else if transfer.Operation.Hash != link.Hash {
		return nil, nil // linked is of an abandoned branch, and the final ledger has another entry at link.Position.
	}
	return transfer.Operation, nil
}

func (s *queryService) listReservations(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	cursor, limit, omitMemos := query.parseUint("cursor", 0, math.MaxInt64), query.parsePageSize(), query.parseOmitMemos(request)
	if query.err != nil {
		return query.err
	}
	return s.writePage(writer, request, limit, func(isCurrent bool) (any, error) {
		head := s.Store.GetHead()
		page := client.ReservationPage{Reservations: []client.Operation{}, Checkpoint: s.describeCheckpoint(head, isCurrent)}
		if err := checkPageCursor(&cursor, page.Checkpoint); err != nil {
			return nil, err
		}
		var meter pageMeter
		for reservation := range head.Records.IterateReservations(s.Self, cursor) {
			if len(page.Reservations) == limit || meter.isFull() {
				page.NextCursor = strconv.FormatUint(reservation.Position, 10)
				break
			}
			entry, err := s.Store.ReadOwnEntry(reservation.Position)
			if err != nil {
				return nil, err
			}
			if err := s.checkLedgerContinues(outbox.NewFinalState(entry)); err != nil {
				return nil, err
			}
			description, err := s.describeEntry(outbox.NewFinalState(entry), omitMemos)
			if err != nil {
				return nil, err
			}
			description.DecisionDeadline = s.Network.GetSlotTime(head.Records.GetDeadlineSlot(reservation))
			meter.addRow(&description)
			page.Reservations = append(page.Reservations, description)
		}
		return &page, nil
	})
}

// proveState returns the evidence for the receipt of state, with the decision of a decided transfer. It prefers the latest checkpoint,
// since the keys of an earlier one may be retired, and asks the peers for the audit paths that this needs.
func (s *queryService) proveState(ctx context.Context, state outbox.State) (receiptbuilder.Evidence, error) {
	entries := []ledger.Entry{convertToEntry(state)}
	if state.Status == outbox.StatusReserved {
		reservation, err := s.Store.FindDecision(state.Operation, state.Position)
		if err != nil {
			return receiptbuilder.Evidence{}, err
		}
		if reservation.Decision != nil {
			entries = append(entries, *reservation.Decision)
		}
	}
	last, err := s.Store.ProveEntry(entries[len(entries)-1].Position)
	if err != nil {
		return receiptbuilder.Evidence{}, err
	}
	entries[len(entries)-1] = last.Entry
	head := s.Store.GetHead()
	stored, storedErr := s.buildEvidence(entries, last)
	isCurrent := last.Certificate != nil && last.Certificate.View.Epoch == head.Configuration.Number
	if (storedErr == nil && isCurrent) || (storedErr != nil && !statestore.IsPruned(storedErr)) || head.Certificate == nil {
		return stored, storedErr
	}
	ctx, cancel := context.WithTimeout(ctx, auditPathWaitTimeout)
	defer cancel()
	for _, entry := range entries {
		if _, err := s.Store.ProveInHead(entry); statestore.IsPruned(err) && memberhistory.IsParty(s.Self, entry.Operation) {
			if err := s.Node.FetchAuditPath(ctx, entry); err != nil && ctx.Err() == nil {
				return stored, err
			}
		}
	}
	last.Certificate = s.Store.GetHead().Certificate
	if last.InclusionPath, err = s.Store.ProveHeldEntry(last.Entry.Position, last.Certificate.Checkpoint.LedgerSize); err == nil {
		var latest receiptbuilder.Evidence
		if latest, err = s.buildEvidence(entries, last); err == nil {
			return latest, nil
		}
	}
	if !statestore.IsPruned(err) {
		return stored, err
	} else if storedErr != nil && ctx.Err() != nil {
		return stored, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the node is still fetching the audit path from its peers; repeat the request")
	}
	return stored, storedErr
}

// buildEvidence returns the evidence for entries, which are an operation and maybe its decision, in the checkpoint of the last one's proof.
func (s *queryService) buildEvidence(entries []ledger.Entry, last statestore.EntryProof) (evidence receiptbuilder.Evidence, err error) {
	evidence = receiptbuilder.Evidence{Entry: entries[0], InclusionPath: last.InclusionPath, Certificate: last.Certificate}
	if len(entries) == 1 {
		return evidence, nil
	}
	ledgerSize := last.Certificate.Checkpoint.LedgerSize
	evidence.Decision = &protocol.EntryProof{Operation: *last.Entry.Operation, Position: last.Entry.Position, LeafSlot: last.Entry.Slot,
		LedgerSize: ledgerSize, InclusionPath: last.InclusionPath}
	evidence.InclusionPath, err = s.Store.ProveHeldEntry(entries[0].Position, ledgerSize)
	return evidence, err
}

func convertToEntry(state outbox.State) ledger.Entry {
	return ledger.Entry{Position: state.Position, Slot: state.Slot, Operation: state.Operation, Outcome: state.Outcome}
}
