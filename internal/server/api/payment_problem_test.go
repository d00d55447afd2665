package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
)

func TestStatusSaysWhyAReadyNodeCannotPay(t *testing.T) {
	f := newCutoffFixture(t)
	getProblem := func() string { return must(f.node.Client.GetStatus(t.Context())).PaymentProblem }
	require.Empty(t, getProblem())
	f.commitAction(governance.Action{Type: governance.ActionRevokePaymentKey}, 0)
	require.Equal(t, "the payment key is revoked", getProblem())
	f.rotatePaymentKey()
	require.Empty(t, getProblem())
	update := governance.Update{PaymentKey: protocoltest.GetSigner(0, "absent payment").GetPublicKey()}
	f.enactChange(governance.Change{Updates: []governance.MemberUpdate{{Member: remitter, Update: update}}})
	require.Equal(t, "it lacks the registered payment key", getProblem())
	f.enactChange(governance.Change{Suspend: []string{remitter}})
	require.Equal(t, "its member is suspended or removed", getProblem())
}
