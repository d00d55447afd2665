package administration

import (
	"context"
	"errors"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
)

// restartTimeout bounds the wait for a node that restarts in a new role.
const restartTimeout = 30 * time.Second

// FetchStateAfterAction is FetchState for a node that a final action may have restarted, as a promotion does.
func FetchStateAfterAction(ctx context.Context, node *client.Client) (*State, error) {
	for deadline := time.Now().Add(restartTimeout); ; time.Sleep(checkpointPollInterval) {
		response, err := node.GetGovernance(ctx)
		if err == nil {
			return DecodeState(response)
		}
		problem, isProblem := errors.AsType[*client.Problem](err)
		if (isProblem && !problem.IsRetryable) || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, err
		}
	}
}
