package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// rotateKeys has members replace their node's keys at the same time, and waits until each has.
func (r *run) rotateKeys(ctx context.Context, members []int) error {
	var group errgroup.Group
	startedAt := time.Now()
	for _, member := range members {
		keys := labnet.GetRotatedKeys(r.Spec.Seed, member)
		update := &governance.Update{
			IdentityKey: keys.GetPublicKey(config.PurposeIdentity), ConsensusKey: keys.GetPublicKey(config.PurposeConsensus),
			PaymentKey: keys.GetPublicKey(config.PurposePayment), MemoKey: keys.GetPublicKey(config.PurposeMemo),
		}
		group.Go(func() error {
			var actionErr error // A chain block rejects updates beyond its limit, so they are repeated.
			if _, err := r.waitForState(ctx, r.nodes[member], func(state *administration.State) bool {
				isRotated := state.Current.Members[member].Keys.Identity == update.IdentityKey
				if !isRotated {
					update.AddProofs(state.GetGenesisHash(), state.Current.Members[member].Name, keys.ListSigners()...)
					actionErr = r.sendAction(ctx, r.nodes[member], state, governance.Action{Type: governance.ActionUpdate, Update: update})
				}
				return isRotated
			}); err != nil {
				return errors.Join(err, actionErr)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(r.progress, "rotate %v: final after %.1f s\n", members, time.Since(startedAt).Seconds())
	return nil
}
