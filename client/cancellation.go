package client

import "context"

// CancellationRequest makes an ID of the node's member unpaid forever, unless the ledger has an entry for it first.
type CancellationRequest struct {
	ID string `json:"id" format:"uuid" doc:"The ID to cancel. It may be pending at any node, or unused."`
}

// CancelOperation returns the state of the ID. Its outcome is StatusRejected with the reason DS02 if the cancellation
// came first. Otherwise it is that of the operation, which may be StatusFinal or StatusReserved, so check the status.
func (c *Client) CancelOperation(ctx context.Context, cancellation CancellationRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/cancellations", &cancellation, options)
}
