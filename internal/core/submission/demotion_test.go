package submission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestRouterAvoidsDemotedProducers(t *testing.T) {
	var demotedProducers []protocol.MemberIndex
	for range 8 { // Each iteration adds the router's previous choice.
		h, conditions := newHarness(), Conditions{}
		conditions.Schedule.SetDemotedProducers(demotedProducers)
		h.router.SetConditions(conditions)
		h.submitTransfers(1, 0)
		envelopes := h.router.Advance(h.now)
		envelopes = append(envelopes, h.router.Advance(h.router.GetSendDeadline())...)
		require.Len(t, envelopes, 1)
		require.NotContains(t, demotedProducers, envelopes[0].Recipients[0])
		demotedProducers = append(demotedProducers, envelopes[0].Recipients[0])
	}
}
