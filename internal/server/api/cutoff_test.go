package api_test

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// cutoffFixture is a ledger in which member 0 has no role, so that the other four can suspend it.
type cutoffFixture struct {
	*apitest.Ledger
	t    *testing.T
	node *apitest.Node // Of member 0.
}

func newCutoffFixture(t *testing.T) cutoffFixture {
	fixture := protocoltest.NewFixture(5, 5, 5)
	member := fixture.Genesis.Configuration.Members[0]
	member.IsProducer, member.IsSigner = false, false
	ledger := apitest.NewLedgerFrom(t, 2, fixture)
	return cutoffFixture{ledger, t, ledger.AddRestartableNode()}
}

func (f cutoffFixture) commitAction(action governance.Action, members ...protocol.MemberIndex) {
	for _, member := range members {
		require.Equal(f.t, protocol.OutcomeApplied, f.CommitOperations(action.BuildOperation(member, uuid.New(), 0))[0].Outcome)
	}
}

func (f cutoffFixture) enactChange(change governance.Change) {
	f.commitAction(governance.Action{Type: governance.ActionPropose, Change: &change}, 1, 2, 3)
	if len(change.Reinstate) == 0 { // Member 0 is active, so the majority is larger.
		f.commitAction(governance.Action{Type: governance.ActionVote, Change: &change}, 4)
	}
}

func (f cutoffFixture) rotatePaymentKey() {
	signer := protocoltest.GetSigner(0, apitest.NextPaymentKeyPurpose)
	update := governance.Update{PaymentKey: signer.GetPublicKey()}
	genesis := must(protocol.ParseGenesis(must(f.Nodes[1].Client.GetGenesis(f.t.Context()))))
	update.AddProofs(protocol.NewNetwork(genesis).GenesisHash, remitter, signer)
	f.commitAction(governance.Action{Type: governance.ActionUpdate, Update: &update}, 0)
}

func TestTransferAdmittedBeforeACutoffNeverPays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loseAuthority, regainAuthority func(cutoffFixture)
		expected                       string
	}{
		"revocation": {
			func(f cutoffFixture) { f.commitAction(governance.Action{Type: governance.ActionRevokePaymentKey}, 0) },
			cutoffFixture.rotatePaymentKey, "rejected DS02",
		},
		"voted replacement": {
			func(f cutoffFixture) {
				update := governance.Update{PaymentKey: protocoltest.GetSigner(0, apitest.NextPaymentKeyPurpose).GetPublicKey()}
				f.enactChange(governance.Change{Updates: []governance.MemberUpdate{{Member: remitter, Update: update}}})
			},
			func(cutoffFixture) {}, "rejected DS02",
		},
		"suspension": {
			func(f cutoffFixture) { f.enactChange(governance.Change{Suspend: []string{remitter}}) },
			func(f cutoffFixture) { f.enactChange(governance.Change{Reinstate: []string{remitter}}) }, "rejected DS02",
		},
		"routine rotation, which is no cutoff": {func(cutoffFixture) {}, cutoffFixture.rotatePaymentKey, "final "},
	} {
		// The node restarts after that many of the two steps, or never.
		for _, restartStep := range []int{0, 1, 2, -1} {
			t.Run(fmt.Sprint(name, restartStep), func(t *testing.T) {
				t.Parallel()
				f, ctx := newCutoffFixture(t), t.Context()
				node := f.node
				restartAfter := func(step int) {
					if step == restartStep {
						f.StopNode(node)
						f.ResumeNode(node)
					}
				}
				transfers := []client.TransferRequest{newTransfer("1"), newTransfer("2"), newTransfer("3")}
				must(node.Client.SubmitTransfers(ctx, transfers, client.Options{}))
				f.DelayBatches(len(transfers))
				restartAfter(0)
				test.loseAuthority(f)
				restartAfter(1)
				test.regainAuthority(f)
				restartAfter(2)
				for _, transfer := range transfers {
					require.Equal(t, test.expected, finalizeTransfer(t, f.Ledger, node, transfer.ID))
				}
				later := newTransfer("4")
				must(node.Client.SubmitTransfer(ctx, later, client.Options{}))
				restartAfter(2)
				require.Equal(t, "final ", finalizeTransfer(t, f.Ledger, node, later.ID))
			})
		}
	}
}

func TestSuspendedMemberCancelsItsTransfersAndRevokesItsTokens(t *testing.T) {
	t.Parallel()
	f, transfer := newCutoffFixture(t), newTransfer("1")
	must(connectWithToken(t, f.node, submittingClerk).Client.SubmitTransfer(t.Context(), transfer, client.Options{}))
	f.DelayBatches(1)
	f.enactChange(governance.Change{Suspend: []string{remitter}})
	require.Equal(t, "rejected DS02", finalizeTransfer(t, f.Ledger, f.node, transfer.ID))
	revokeWhileFinalizing(t, f.Ledger, f.node)
	f.enactChange(governance.Change{Reinstate: []string{remitter}})
	require.ErrorContains(t, getError(f.node.Client.SignCounterLeg(t.Context(), newOffer(""))), "choose a later time")
}
