package paymentfile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// Protocol version 1 has no labels, and admits release 0.1.0. This file has the checks that it therefore needs.

// ErrLostAttempts means that payments which the node has lost may be in transit, and that no label states their file.
var ErrLostAttempts = errors.New("the node has lost or restored its outbox, so it cannot tell whether an earlier run with other rows is still in transit")

// guardAccountPrefix precedes the first characters of the guard's ID in the name of its account.
const guardAccountPrefix = "file-"

// sendsDerivedIDs reports whether the plan makes an attempt of a payment without a stated ID.
func (p *Plan) sendsDerivedIDs() bool {
	return slices.ContainsFunc(p.file.listDerivedIndexes(), func(index int) bool { return p.Results[index].Status == StatusUnsent })
}

// checkLostAttempts fails while a payment that has moved to another ordinal could be paid under both.
func (p *Plan) checkLostAttempts() error {
	network := p.file.network
	if network.ProtocolVersion >= protocol.Version2 || p.file.options.AssumesUnchanged || network.LostAttemptsExpireAt.Before(network.Reference.Time) || !p.sendsDerivedIDs() {
		return nil
	}
	return fmt.Errorf("nothing was sent: %w. If the file is new, or no row was moved or deleted since its first run, add --assume-unchanged. Otherwise try again after %s",
		ErrLostAttempts, network.LostAttemptsExpireAt.UTC().Format(time.RFC3339))
}

// submitGuard keeps release 0.1.0 from paying the file again. That release sends nothing if the ID that it derives for any
// payment has another operation, and only the opening of an account is final without moving money. Release 0.2.0 checks
// those IDs of the first stage, so the guard takes that of the last payment. See journal/bug-rollback-pays-file-twice.md.
func (p *Plan) submitGuard(ctx context.Context) error {
	// A node of release 0.1.0 states no version.
	network := p.file.network
	if (network.ProtocolVersion != 0 && !network.HasVersion1Peer) || !p.sendsDerivedIDs() {
		return nil
	}
	indexes := p.file.listDerivedIndexes()
	lastIndex := indexes[len(indexes)-1]
	id := p.file.deriveContentID(lastIndex, p.file.statedReference)
	_, err := p.node.OpenAccount(ctx, client.OpenAccountRequest{
		ID: id, Account: guardAccountPrefix + id[:18], Currency: p.file.Payments[lastIndex].Transfer.Currency,
		ExpiresAt: network.Reference.Time.Add(time.Duration(network.MaxLifetimeMs) * time.Millisecond),
	}, client.Options{})
	if err != nil {
		return fmt.Errorf("nothing was sent, because the entry that keeps release 0.1.0 from paying the file again was not stored: %w", err)
	}
	return nil
}
