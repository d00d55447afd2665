package finality

import (
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// viewChangeInterval spaces the granted requests, because a view change delays the votes in flight. Each grant
// covers the needs of every signer, so a Byzantine one cannot use it up.
const viewChangeInterval = 15 * time.Second

// ViewRequest asks the signers of an epoch to end the views below that of Position.
type ViewRequest struct {
	protocol.Unsigned
	Position protocol.View
}

// GetType implements protocol.Message.
func (*ViewRequest) GetType() protocol.MessageType { return TypeViewRequest }

// AppendTo implements protocol.Message.
func (r *ViewRequest) AppendTo(buffer []byte) []byte { return r.Position.AppendTo(buffer) }

// requestViewIfBlocked asks for a later view if this signer cannot vote in the current one: it has lost its
// log, or has voted for a future slot under a clock that was ahead.
func (m *Machine) requestViewIfBlocked() {
	view, neededView := slotvote.GetView(m.view), uint64(0)
	if m.slotVoter.history.GetLastVote().View.Number > slotvote.PackPosition(view, m.config.Network.GetSlotAt(m.clock.now.Add(maxVoteLead))) {
		neededView = view + 1
	}
	if first := m.log.firstVotingView; first.Epoch == m.epoch.Number {
		neededView = max(neededView, slotvote.GetView(first.Number))
	}
	if end := m.log.adoptionEndView; end.Epoch == m.epoch.Number {
		neededView = max(neededView, slotvote.GetView(end.Number))
	}
	if neededView > view {
		m.slotVoter.requestedView = max(m.slotVoter.requestedView, neededView)
		m.sendMessage(slices.Clone(m.epoch.Signers), &ViewRequest{Position: m.qualifyView(slotvote.PackPosition(neededView, 0))})
	}
}

func (m *Machine) handleViewRequest(from protocol.MemberIndex, request *ViewRequest) {
	if request.Position.Epoch != m.epoch.Number || !m.epoch.IsSigner(from) {
		return
	}
	view, requestedView := slotvote.GetView(m.view), slotvote.GetView(request.Position.Number)
	if requestedView <= max(view, m.slotVoter.requestedView) {
		return
	}
	if m.clock.elapsed < m.slotVoter.nextGrantTime {
		m.statistics.RequestDropCount++
		return
	}
	m.slotVoter.requestedView, m.slotVoter.nextGrantTime = view+slotvote.RecoveryViewMargin, m.clock.elapsed+viewChangeInterval
	m.needsAdvance = true
}

// joinSkipVotes ends a view once an honest signer has asked for that. Byzantine signers could otherwise
// complete the certificate at a time of their choice.
func (m *Machine) joinSkipVotes(group *protocol.Certificate) {
	view := slotvote.GetView(group.View.Number)
	if group.Kind == protocol.VoteSkip && len(group.Signatures) > len(m.epoch.Signers)-m.epoch.Quorum {
		m.slotVoter.requestedView, m.needsAdvance = max(m.slotVoter.requestedView, view+1), true
	}
}
