package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// RunOnNodes executes a plan without faults on nodes that the caller runs, whose members and opening
// balances are the plan's. It calls govern as the load starts, which may send governance actions.
func RunOnNodes(ctx context.Context, plan *Plan, nodes []devnet.Node, progress io.Writer, govern func()) (*Report, error) {
	r, err := newRun(plan, progress)
	if err != nil {
		return nil, err
	}
	r.record.HasGovernance = true
	return r.executePlan(ctx, nodes, nil, func(ctx context.Context, loadStart time.Time) error {
		sleepFor(ctx, time.Until(loadStart))
		govern()
		return nil
	})
}

// addGovernance returns runFaults extended by the schedule's votes.
func (r *run) addGovernance(runFaults func(context.Context, time.Time) error) func(context.Context, time.Time) error {
	if !slices.ContainsFunc(r.Spec.Faults, labnet.Fault.IsGovernance) {
		return runFaults
	}
	r.record.HasGovernance = true
	return func(ctx context.Context, loadStart time.Time) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return runFaults(ctx, loadStart) })
		group.Go(func() error { return r.applyGovernanceSchedule(ctx) })
		return group.Wait()
	}
}

// RunGovernance sends the schedule's governance actions to cluster on time, for a load other than the benchmark's.
func (p *Plan) RunGovernance(ctx context.Context, cluster labnet.Description, loadStart time.Time, progress io.Writer) error {
	r := &run{Plan: p, progress: progress, record: &history.Record{}, loadStart: loadStart, drainTimeout: defaultDrainTimeout}
	defer r.closeConnections()
	if err := r.connectNodes(cluster.Nodes, cluster.TLSConfig); err != nil {
		return err
	}
	return r.applyGovernanceSchedule(ctx)
}

// applyGovernanceSchedule continues after a failed action, and returns every failure.
func (r *run) applyGovernanceSchedule(ctx context.Context) error {
	var errs []error
	for _, fault := range r.Spec.Faults {
		if !fault.IsGovernance() {
			continue
		}
		err := devnet.Sleep(ctx, fault.GetOffset()-r.getElapsed())
		if err == nil {
			err = r.applyGovernance(ctx, fault)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("fault %q at %g s: %w", fault.Action, fault.AtSeconds, err))
			fmt.Fprintf(r.progress, "%s %v: failed at %.1f s\n", fault.Action, fault.Members, r.getElapsed().Seconds())
		}
	}
	return errors.Join(errs...)
}

// applyGovernance has every member without an outage vote for the fault's change, and waits until
// each of their nodes has enacted it.
func (r *run) applyGovernance(ctx context.Context, fault labnet.Fault) error {
	ctx, cancel := context.WithTimeout(ctx, r.drainTimeout)
	defer cancel()
	if fault.Action == labnet.ActionRotate || fault.Action == labnet.ActionRevoke {
		return r.changeKeys(ctx, fault)
	}
	voters := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool {
		return slices.ContainsFunc(r.outages[n.index], func(o outage) bool { return o.start <= fault.GetOffset() && fault.GetOffset() < o.end })
	})
	if len(voters) == 0 {
		return errors.New("no member can vote")
	}
	// A node may still be syncing after an outage, which would delay every vote.
	proposer := slices.MinFunc(voters, func(a, b *node) int { return len(r.outages[a.index]) - len(r.outages[b.index]) })
	state, err := r.waitForState(ctx, proposer, func(*administration.State) bool { return true })
	if err != nil {
		return err
	}
	payments, err := r.signRemovedPayments(ctx, voters[0], fault)
	if err != nil {
		return err
	}
	change, startedAt, epochNumber := buildChange(state.Current, fault), time.Now(), state.Current.Number
	if err := r.sendAction(ctx, proposer, state, governance.Action{Type: governance.ActionPropose, Change: change}); err != nil {
		return fmt.Errorf("propose: %w", err)
	}
	if fault.Action == labnet.ActionCommittee {
		defer r.startLateSupporters(ctx, voters, change, epochNumber)()
	}
	var group sync.WaitGroup
	errs := make([]error, len(voters))
	for index, n := range voters {
		group.Go(func() { errs[index] = r.supportChange(ctx, n, change, epochNumber) })
	}
	if group.Wait(); errors.Join(errs...) != nil {
		return errors.Join(errs...)
	}
	fmt.Fprintf(r.progress, "%s %v: epoch %d began on %d nodes %.1f s after the proposal\n",
		fault.Action, fault.Members, epochNumber+1, len(voters), time.Since(startedAt).Seconds())
	return r.checkRemovals(ctx, voters, payments)
}

// startLateSupporters calls supportChange for each node that is not in voters. It has an effect only if change is still open after
// that node's outage: a committee of 4 or 5 signers needs the readiness of each.
func (r *run) startLateSupporters(ctx context.Context, voters []*node, change *governance.Change, epochNumber uint32) (stopSupporters func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, n := range r.nodes {
		if !slices.Contains(voters, n) {
			group.Go(func() { _ = r.supportChange(ctx, n, change, epochNumber) }) // The voters report a change that is not enacted.
		}
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func buildChange(current *protocol.Configuration, fault labnet.Fault) *governance.Change {
	change := &governance.Change{}
	if fault.Action == labnet.ActionActivate {
		change.ProtocolVersion = current.ProtocolVersion + 1
	}
	for index, member := range current.Members {
		switch isListed := slices.Contains(fault.Members, index); {
		case fault.Action == labnet.ActionRemove && isListed:
			change.Remove = append(change.Remove, member.Name)
		case fault.Action == labnet.ActionCommittee && (member.IsSigner != isListed || member.IsProducer != isListed):
			change.Roles = append(change.Roles, governance.Roles{Member: member.Name, IsProducer: isListed, IsSigner: isListed})
		}
	}
	return change
}

// supportChange acts as the administrator of n until the epoch epochNumber has ended there.
func (r *run) supportChange(ctx context.Context, n *node, change *governance.Change, epochNumber uint32) error {
	member, hash := protocol.MemberIndex(n.index), change.ComputeHash().String()
	var actionErr error // An action fails if the proposal is enacted before it, so this only explains a timeout.
	_, err := r.waitForState(ctx, n, func(state *administration.State) bool {
		switch proposal := state.FindProposal(hash); {
		case proposal == nil:
		case !slices.Contains(proposal.Voters, state.Node.Member):
			actionErr = r.sendAction(ctx, n, state, governance.Action{Type: governance.ActionVote, Change: change})
		case state.AwaitsReadiness(member, change):
			actionErr = r.sendAction(ctx, n, state, governance.Action{Type: governance.ActionReady, Change: change})
		}
		return state.Current.Number > epochNumber
	})
	if err != nil {
		return errors.Join(err, actionErr)
	}
	return nil
}

func (r *run) waitForState(ctx context.Context, n *node, isExpected func(*administration.State) bool) (*administration.State, error) {
	for {
		state, err := administration.FetchState(ctx, n.Client)
		if err == nil && isExpected(state) {
			return state, nil
		}
		if !sleepFor(ctx, pollInterval) {
			return nil, fmt.Errorf("node %d did not reach the expected governance state: %w", n.index, errors.Join(ctx.Err(), err))
		}
	}
}

func (r *run) sendAction(ctx context.Context, n *node, state *administration.State, action governance.Action) error {
	var otherStates []*administration.State
	if action.Type == governance.ActionUpdate && n.index < len(r.secondaryNodes) {
		otherState, err := administration.FetchState(ctx, r.secondaryNodes[n.index].Client)
		if err != nil {
			return err
		}
		otherStates = append(otherStates, otherState)
	}
	if err := state.CheckNode(protocol.MemberIndex(n.index), action, otherStates...); err != nil {
		return err
	}
	batch, err := state.SignAction(protocol.NewSigner(labnet.GetKeys(r.Spec.Seed, n.index)[config.PurposeAdministration]), action)
	if err == nil {
		_, err = administration.SubmitAction(ctx, n.Client, batch)
	}
	return err
}
