package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRouterSendsNothingToALateProducer(t *testing.T) {
	var lateProducers []protocol.MemberIndex
	for range 8 { // Each iteration adds the router's previous choice.
		h, conditions := newHarness(), Conditions{}
		conditions.Schedule.SetLateProducers(lateProducers)
		h.router.SetConditions(conditions)
		h.submitTransfers(1, 0)
		envelopes := h.router.Advance(h.now)
		envelopes = append(envelopes, h.router.Advance(h.router.GetSendDeadline())...)
		require.Len(t, envelopes, 1)
		require.NotContains(t, lateProducers, envelopes[0].Recipients[0])
		lateProducers = append(lateProducers, envelopes[0].Recipients[0])
	}
}
