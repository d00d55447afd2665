package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// changeKeys has the members of fault revoke or rotate their keys at the same time, and waits until each has.
func (r *run) changeKeys(ctx context.Context, fault labnet.Fault) error {
	var group errgroup.Group
	startedAt := time.Now()
	for _, member := range fault.Members {
		group.Go(func() error { return r.changeMemberKeys(ctx, member, fault.Action == labnet.ActionRotate) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(r.progress, "%s %v: final after %.1f s\n", fault.Action, fault.Members, time.Since(startedAt).Seconds())
	return nil
}

// changeMemberKeys repeats its action, because a chain block rejects updates beyond its limit. It fails if the
// node refuses the action as overloaded, from which governance is exempt.
func (r *run) changeMemberKeys(ctx context.Context, member int, isRotation bool) error {
	keys := labnet.GetRotatedKeys(r.Spec.Seed, member)
	action, expectedKey := governance.Action{Type: governance.ActionRevokePaymentKey}, protocol.PublicKey{}
	if isRotation {
		expectedKey = keys.GetPublicKey(config.PurposePayment)
		action = governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{
			IdentityKey: keys.GetPublicKey(config.PurposeIdentity), ConsensusKey: keys.GetPublicKey(config.PurposeConsensus),
			PaymentKey: expectedKey, MemoKey: keys.GetPublicKey(config.PurposeMemo),
		}}
	}
	var actionErr error
	_, err := r.waitForState(ctx, r.nodes[member], func(state *administration.State) bool {
		if state.Current.Members[member].Keys.Payment == expectedKey {
			return true
		}
		if isRotation {
			action.Update.AddProofs(state.GetGenesisHash(), state.Current.Members[member].Name, keys.ListSigners()...)
		}
		actionErr = r.sendAction(ctx, r.nodes[member], state, action)
		return client.HasCode(actionErr, client.CodeOverloaded)
	})
	if err != nil || client.HasCode(actionErr, client.CodeOverloaded) {
		return errors.Join(err, actionErr)
	}
	return nil
}
