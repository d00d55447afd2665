package outboxservice

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// A request can end with the repeat of an operation, whose entry then proves nothing about the rows before it. Only the node of
// that request knows them, so it tells the member's other nodes. See journal/bugs/after-final-row-loses-order.md.

// maxRowLinkCount bounds rowLinks. On overflow, the oldest link is dropped.
const maxRowLinkCount = 4096

// rowLink states that a request at another node ended with the repeat of repeatedID, after the pending row precedingID.
type rowLink struct{ repeatedID, precedingID protocol.OperationID }

type rowLinks struct {
	mutex sync.Mutex
	links []rowLink
}

// addNotice takes the IDs of a TypeOrderNotice.
func (r *rowLinks) addNotice(ids []protocol.OperationID) error {
	if len(ids) != 2 {
		return fmt.Errorf("an order notice has %d IDs, expected 2", len(ids))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if link := (rowLink{repeatedID: ids[0], precedingID: ids[1]}); !slices.Contains(r.links, link) {
		r.links = append(r.links[max(0, len(r.links)+1-maxRowLinkCount):], link)
	}
	return nil
}

func (r *rowLinks) listPrecedingIDs(repeatedID protocol.OperationID) (ids []protocol.OperationID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, link := range r.links {
		if link.repeatedID == repeatedID {
			ids = append(ids, link.precedingID)
		}
	}
	return ids
}

// announceTrailingRepeat returns once the reachable other nodes have the rowLink, if any, of the ordered request with results.
func (s *Service) announceTrailingRepeat(ctx context.Context, results []outbox.Result, after protocol.OperationID) {
	var link rowLink
	s.runStep(func() { link.repeatedID, link.precedingID = s.machine.FindTrailingRepeat(results, after) })
	if link.precedingID != (protocol.OperationID{}) {
		s.requestOtherNodes(ctx, TypeOrderNotice, []protocol.OperationID{link.repeatedID, link.precedingID})
	}
}

// checkRowLinks fails if another node has announced a row before id that has no outcome here.
func (s *Service) checkRowLinks(id protocol.OperationID) error {
	for _, precedingID := range s.rowLinks.listPrecedingIDs(id) {
		if status, _ := s.findOwnStatus(precedingID); !status.IsTerminal() {
			return fmt.Errorf("after %s, which follows %s at another node: %w", id, precedingID, outbox.ErrUnknownPrecedingID)
		}
	}
	return nil
}

// mayLackRowsBefore reports whether the request that had id may have gone to another node of the member, which is unreachable.
// That node may have sent no notice, or sent it before this one started.
func (s *Service) mayLackRowsBefore(id protocol.OperationID) bool {
	return slices.ContainsFunc(s.listOtherNodes(), s.isUnreachable) && s.FindTimeline(protocol.OperationKey{Member: s.config.Self, ID: id}) == nil
}
