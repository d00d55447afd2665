package paymentfile

import (
	"context"

	"github.com/lindqvist-cooperative/ledger/client"
)

// Node is the member's own node: a *client.Client for the command, or the API itself for POST /v1/iso20022.
type Node interface {
	GetStatus(ctx context.Context) (client.StatusReport, error)
	GetNetwork(ctx context.Context) (client.Network, error)
	GetAccount(ctx context.Context, member, account string) (client.Account, error)
	GetTransfer(ctx context.Context, debtor, id string, options client.Options) (client.Operation, error)
	ReadLedger(ctx context.Context, query client.LedgerQuery) (client.LedgerPage, error)
	FilterKnownIDs(ctx context.Context, ids []string) ([]string, error)
	ComputeKeyedDigest(ctx context.Context, digest string) (string, error)
	SearchTransfers(ctx context.Context, query client.SearchQuery) (client.SearchPage, error)
	SubmitTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error)
	SubmitOrderedTransfers(ctx context.Context, transfers []client.TransferRequest, options client.Options) ([]client.Result, error)
	OpenAccount(ctx context.Context, account client.OpenAccountRequest, options client.Options) (client.Operation, error)
	ReturnTransfer(ctx context.Context, request client.ReturnRequest, options client.Options) (client.Operation, error)
	RecallTransfer(ctx context.Context, request client.RecallRequest, options client.Options) (client.Operation, error)
}
