package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestEarlierSettleByConflictsWhileTheTransferCanSettle(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	limited, unlimited, settleBy := newScenarioTransfer(1, 5), newScenarioTransfer(2, 5), s.GetTime().Add(30*time.Minute)
	submit := func(expected string, transfer protocol.Operation, settleBy time.Time) {
		t.Helper()
		request := convertToTransferRequest(transfer)
		request.SettleBy = settleBy
		s.requireResponse(expected, s.debtor, "/v1/transfers", request)
	}
	submit("202 pending", limited, settleBy)
	submit("202 pending", unlimited, time.Time{})
	requireRepeats := func(repeat string) {
		submit("409 id", limited, settleBy.Add(-time.Second))
		submit("409 id", unlimited, settleBy)
		for _, laterSettleBy := range []time.Time{settleBy, settleBy.Add(time.Second), {}} {
			submit(repeat, limited, laterSettleBy)
		}
	}
	requireRepeats("202 pending")
	s.finalizeUntilLookup("200 reserved", limited, s.debtor)
	s.finalizeUntilLookup("200 reserved", unlimited, s.debtor)
	requireRepeats("202 reserved")
	body, _ := newLinkedRequest(3, unlimited)
	s.requireResponse("202 pending", s.creditor, "/v1/acceptances", body)
	s.finalizeUntilLookup("200 final", unlimited, s.debtor)
	submit("200 final", unlimited, settleBy)
}

func TestRepeatOfAPendingAcceptanceGetsItsStateAfterSettleBy(t *testing.T) {
	s := newIDScenario(t)
	s.requireAcceptance()
	transfer, settleBy := newScenarioTransfer(1, 5), s.GetTime().Add(time.Minute)
	transfer.ExpiresAtMs = settleBy.UnixMilli()
	transfer.SetSettleByMs(transfer.ExpiresAtMs)
	require.Equal(t, protocol.OutcomeReserved, s.commitOperation(transfer).Outcome)
	body, _ := newLinkedRequest(2, transfer, "expires_at", settleBy.Add(time.Minute).UTC().Format(time.RFC3339))
	s.requireResponse("202 pending", s.creditor, "/v1/acceptances", body)
	s.AdvanceTime(90 * time.Second)
	s.CommitOperations()
	s.requireResponse("202 pending", s.creditor, "/v1/acceptances", body)
}
