package administration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// restartTimeout bounds the wait for a node that restarts in a new role.
const restartTimeout = 30 * time.Second

// submitAcrossRestart waits for the outcome of batch. It repeats a request that the node may have stored, because an action
// that becomes final can restart the node before its response.
func submitAcrossRestart(ctx context.Context, node *client.Client, batch client.SignedBatch) ([]client.Result, error) {
	for deadline := (time.Time{}); ; time.Sleep(checkpointPollInterval) {
		results, err := node.SubmitBatch(ctx, batch, client.Options{Wait: true})
		problem, isProblem := errors.AsType[*client.Problem](err)
		isRefused := isProblem && (!problem.IsRetryable || (deadline.IsZero() && !problem.IsInDoubt))
		if deadline.IsZero() {
			deadline = time.Now().Add(restartTimeout)
		}
		if err == nil || isRefused || ctx.Err() != nil || time.Now().After(deadline) {
			return results, err
		}
	}
}

// FetchStateAfterAction is FetchState for a node that a final action may have restarted, as a promotion does.
// It waits for a state that includes the entry at position, because a proxy can fail over to a node that has not committed it.
func FetchStateAfterAction(ctx context.Context, node *client.Client, position uint64) (*State, error) {
	for deadline := time.Now().Add(restartTimeout); ; time.Sleep(checkpointPollInterval) {
		response, err := node.GetGovernance(ctx)
		if err == nil {
			state, decodeErr := DecodeState(response)
			if decodeErr != nil || position < state.Checkpoint.LedgerSize {
				return state, decodeErr
			}
			err = fmt.Errorf("the node's ledger size is %d, which excludes position %d", state.Checkpoint.LedgerSize, position)
		}
		problem, isProblem := errors.AsType[*client.Problem](err)
		if (isProblem && !problem.IsRetryable) || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, err
		}
	}
}

// CheckPromotionResult returns an error if member has the same primary in s as in previous, although its promotion at position
// lies between them. No node can refuse a promotion for one that is pending at another node.
func (s *State) CheckPromotionResult(previous *State, member protocol.MemberIndex, position uint64) error {
	if position < previous.Checkpoint.LedgerSize || s.Current.GetMemberKeys(member).Identity != previous.Current.GetMemberKeys(member).Identity {
		return nil
	}
	return fmt.Errorf("the promotion is final at position %d, but a concurrent promotion also exchanged the roles, so the primary is unchanged in epoch %d: run 'promote-secondary' again",
		position, s.Current.Number)
}
