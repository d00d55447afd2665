package paymentfile

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Node is the member's own node: a *client.Client for the command, or the API itself for POST /v1/iso20022.
type Node interface {
	GetNetwork(ctx context.Context) (client.Network, error)
	GetAccount(ctx context.Context, member, account string) (client.Account, error)
	GetTransfer(ctx context.Context, debtor, id string, options client.Options) (client.Operation, error)
	LookUpKnownIDs(ctx context.Context, ids []string) (client.IDList, error)
	FilterIDsOfAllNodes(ctx context.Context, ids []string) ([]string, error)
	ComputeKeyedDigest(ctx context.Context, digest string) (string, error)
	SearchTransfers(ctx context.Context, query client.SearchQuery) (client.SearchPage, error)
	FindEqualPayments(ctx context.Context, transfers []client.TransferRequest) ([]client.EqualPayment, error)
	CheckEqualReturns(ctx context.Context, request client.ReturnRequest) error
	PassBarrier(ctx context.Context) (client.Checkpoint, error)
	SubmitNote(ctx context.Context, note client.NoteRequest, options client.Options) (client.Operation, error)
	CancelOperation(ctx context.Context, request client.CancellationRequest, options client.Options) (client.Operation, error)
	SubmitTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error)
	SubmitOrderedTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error)
	ReturnTransfer(ctx context.Context, request client.ReturnRequest, options client.Options) (client.Operation, error)
	RecallTransfer(ctx context.Context, request client.RecallRequest, options client.Options) (client.Operation, error)
}
