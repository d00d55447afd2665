package api

import (
	"context"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
)

// cursorWaitTimeout covers the usual lag behind the node that issued a cursor. Browsers' EventSource
// does not reconnect after a refusal.
const cursorWaitTimeout = 2 * time.Second

// resolveCursor returns the start of a stream. field is the parameter or header that holds text.
func (s *queryService) resolveCursor(ctx context.Context, field, text string) (memberevent.Cursor, error) {
	ledgerID := memberevent.GetLedgerID(s.Network.GenesisHash)
	if text == client.CursorLatest {
		return s.getLatestCursor()
	}
	cursor, isValid := memberevent.ParseCursor(text)
	if !isValid {
		return cursor, newFieldProblem(http.StatusBadRequest, field, `%.70q is not an event ID, a ledger position or "latest"`, text)
	}
	if cursor.LedgerID != "" && cursor.LedgerID != ledgerID {
		return cursor, newFieldProblem(http.StatusUnprocessableEntity, field, "%.70q belongs to another ledger; the IDs of this one end in %s", text, ledgerID)
	}
	err := s.waitForCursor(ctx, field, cursor)
	// Any node keeps the tags, because the stream can return to the nodes that set them.
	cursor.LedgerID, cursor.ExpiryTags = ledgerID, filterExpiryTags(memberevent.ParseExpiryTags(text))
	return cursor, err
}

// getLatestCursor refuses an outdated checkpoint, after which old events would pass for new ones.
func (s *queryService) getLatestCursor() (cursor memberevent.Cursor, _ error) {
	if status := s.Node.GetStatus(); status.State != client.NodeReady {
		return cursor, describeUnreadiness(&status)
	}
	head := s.Store.GetHead().Checkpoint
	if s.Network.IsFinalityBehind(s.GetTime(), head.Slot) {
		return cursor, newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "cursor: the node cannot tell the latest position, since its checkpoint of %s is not current",
			s.Network.GetSlotTime(head.Slot).Format(time.RFC3339Nano))
	}
	return memberevent.Cursor{Position: head.LedgerSize, LedgerID: memberevent.GetLedgerID(s.Network.GenesisHash)}, nil
}

// waitForCursor refuses a position beyond the ledger, which would hide every entry before it.
func (s *queryService) waitForCursor(ctx context.Context, field string, cursor memberevent.Cursor) error {
	ctx, cancel := context.WithTimeout(ctx, cursorWaitTimeout)
	defer cancel()
	for ctx.Err() == nil {
		commitSignal := s.Submissions.GetCommitSignal()
		if cursor.Position <= s.Store.GetHead().Checkpoint.LedgerSize {
			return nil
		}
		select {
		case <-commitSignal:
		case <-ctx.Done():
		}
	}
	if status := s.Node.GetStatus(); status.State != client.NodeReady {
		return describeUnreadiness(&status)
	}
	checkpoint := s.describeCheckpoint(s.Store.GetHead(), true)
	problem := newProblem(http.StatusConflict, client.CodeNotFinal, "%s: position %d exceeds this node's ledger size %d", field, cursor.Position, checkpoint.LedgerSize)
	// A node of this ledger issued a cursor that names it, so this node will reach that position.
	problem.Field, problem.IsRetryable, problem.Checkpoint = field, cursor.LedgerID != "", &checkpoint
	return problem
}
