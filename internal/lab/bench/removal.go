package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
)

// signRemovedPayments returns, for each member that fault removes, a transfer signed while it is active.
func (r *run) signRemovedPayments(ctx context.Context, creditor *node, fault labnet.Fault) (map[int]client.SignedBatch, error) {
	payments := map[int]client.SignedBatch{}
	for _, member := range listRemovedMembers([]labnet.Fault{fault}) {
		network, err := creditor.GetNetwork(ctx)
		if err != nil {
			return nil, err
		}
		seed, account := labnet.GetPaymentSeed(r.Spec.Seed, member), r.accounts.FormatAccount(0)
		signer, err := client.NewSigner(network, workload.FormatMember(uint16(member)), ed25519.NewKeyFromSeed(seed[:]))
		if err != nil {
			return nil, err
		}
		batches, err := signer.SignTransfers(client.TransferRequest{
			ID: uuid.NewString(), DebitAccount: account, Creditor: network.Member, CreditAccount: account, Amount: "1", Currency: workload.GetCurrency(0),
		})
		if err != nil {
			return nil, err
		}
		payments[member] = batches[0]
	}
	return payments, nil
}

// checkRemovals requires that the voters' nodes refuse each removed member's payment and connections.
// That member's own node may not know of the removal and accept the payment. The replay then reports
// an entry for it, as for any transfer outside the workload.
func (r *run) checkRemovals(ctx context.Context, voters []*node, payments map[int]client.SignedBatch) error {
	for member, payment := range payments {
		name := workload.FormatMember(uint16(member))
		_, _ = r.nodes[member].SubmitBatch(ctx, payment, client.Options{})
		for _, n := range voters {
			results, err := n.SubmitBatch(ctx, payment, client.Options{})
			if err != nil {
				return err
			}
			if results[0].Error == nil || results[0].Error.Code != client.CodeKeyNotAuthorized {
				r.record.AddViolation(history.RuleWrongResponse, "node %d responded to a payment of the removed %s with %+v", n.index, name, results[0])
			}
		}
		var peers []client.Peer
		var err error
		isIsolated := func() bool {
			peers, err = r.nodes[member].GetPeers(ctx)
			return err == nil && !slices.ContainsFunc(peers, func(peer client.Peer) bool { return peer.IsConnected })
		}
		if r.waitUntil(ctx, isIsolated); !isIsolated() {
			return errors.Join(fmt.Errorf("the removed %s has the peers %+v, expected no connection", name, peers), err)
		}
		fmt.Fprintf(r.progress, "the removed %s has no connection, and %d nodes responded to its payment\n", name, len(voters))
	}
	return nil
}
