package governance_test

import (
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/goldentest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestVersion2ActionsMatchGoldenVectors(t *testing.T) {
	h, keys := newVersion2Harness(t, 7, 4, 4), protocoltest.NewMember(51).Keys
	var vectors goldentest.Vectors
	recordAction := func(name string, action governance.Action) {
		h.requireAction(1, action)
		vectors.AddBytes(name, action.Encode())
		vectors.AddEncoding(name+"_configuration_hash", h.configuration.ComputeHash())
		vectors.AddEncoding(name+"_state", h.state)
	}
	recordAction("registration", h.proveUpdate(1, newRegistration(1, 50), 50))
	recordAction("promotion", newUpdate(governance.Update{PromoteSecondary: 1}))
	recordAction("removal", newUpdate(governance.Update{RemoveSecondary: 1}))
	recordAction("rotation", h.proveUpdate(1, governance.Update{
		IdentityKey: keys.Identity, ConsensusKey: keys.Consensus, PaymentKey: keys.Payment, AdministrationKey: keys.Administration, MemoKey: keys.Memo[0],
	}, 51))
	change := &governance.Change{QuotaWeights: []governance.QuotaWeight{{Member: "member-005", Weight: 3}}}
	recordAction("quota_proposal", newAction(governance.ActionPropose, change))
	h.applyActions(governance.ActionVote, change, 0, 2, 3, 4)
	h.assertEpoch(5)
	vectors.AddEncoding("quota_configuration_hash", h.configuration.ComputeHash())
	vectors.RequireFile(t, "testdata/version2_vectors.txt")
}
