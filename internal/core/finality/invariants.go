package finality

import (
	"github.com/lindqvist-cooperative/ledger/internal/core/invariant"
	"github.com/lindqvist-cooperative/ledger/internal/core/slotvote"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func (m *Machine) assertViewInvariants() {
	if m.finalView > m.lowestView || m.lowestView > m.anchorView || m.anchorView >= m.view {
		invariant.ReportViolation("final view %d, lowest view %d, anchor view %d and view %d are out of order",
			m.finalView, m.lowestView, m.anchorView, m.view)
	}
	if m.anchorView > 0 && m.views[m.anchorView].getNotarization() == nil {
		invariant.ReportViolation("anchor view %d has no notarization", m.anchorView)
	}
}

// assertVoteIsJustified checks the rules of docs/consensus.md for a vote that is about to be signed.
func (m *Machine) assertVoteIsJustified(statement protocol.Statement) {
	if !m.isSigner || !m.isResumed || statement.View.Epoch != m.epoch.Number {
		invariant.ReportViolation("%s vote in view %s by a member that may not vote in it", statement.Kind, statement.View)
	}
	if statement.Kind == protocol.VoteFinalize {
		notarization := m.views[statement.View.Number].getNotarization()
		if notarization == nil || notarization.Checkpoint != statement.Checkpoint {
			invariant.ReportViolation("finalize vote in view %s for a checkpoint without a notarization", statement.View)
		}
	}
	if statement.Kind != protocol.VoteFinalize && slotvote.GetView(statement.View.Number) != slotvote.GetView(m.view) {
		invariant.ReportViolation("%s vote at position %s outside the view of position %d", statement.Kind, statement.View, m.view)
	}
}

// assertOutputInvariants checks that votes leave only after the fsync of the log, and that the machine
// needs no vote for a certificate that it outputs.
func (m *Machine) assertOutputInvariants() {
	for _, envelope := range m.output.Messages {
		if envelope.Message.GetType() == TypeVotes {
			invariant.ReportViolation("votes for members %v do not wait for the fsync", envelope.Recipients)
		}
	}
	for _, certificate := range m.output.Certificates {
		number := certificate.View.Number
		isObsolete := certificate.View.Epoch < m.epoch.Number || number <= m.lowestView
		isStored := m.views[number] != nil && m.views[number].certificates[certificate.Kind] != nil
		if certificate.View.Epoch > m.epoch.Number || (!isObsolete && !isStored) {
			invariant.ReportViolation("the %s certificate of view %s is output but not held", certificate.Kind, certificate.View)
		}
	}
}
