package api

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

const (
	// revocationTimeout is how long a revocation waits for its ledger entry, and a decline for the other nodes.
	revocationTimeout = 5 * time.Second
	// Every republicationInterval, a node submits at most maxRepublicationCount revocations that the ledger lacks.
	republicationInterval = 5 * time.Second
	maxRepublicationCount = 100
)

// newRevocationExpiryMs is late, so that it outlasts a partition and makes a repeat after an expiry a new attempt.
// Its random part tells a request's entry from that of another node.
func (s *revocationService) newRevocationExpiryMs() int64 {
	lifetimeMs := s.Network.Timing.MaxLifetimeMs
	return s.Network.GetSlotTimeMs(s.Store.GetHead().Checkpoint.Slot) + lifetimeMs/2 + rand.Int64N(lifetimeMs/4)
}

func (s *revocationService) buildRevocations(expiresAtMs int64, ids []protocol.OperationID) []protocol.Operation {
	revocations := make([]protocol.Operation, len(ids))
	for index, id := range ids {
		revocations[index] = protocol.BuildTokenRevocation(s.Store.GetHead().Configuration, s.Self, id, expiresAtMs)
	}
	return revocations
}

// submitRevocations is finalizeRevocations for the token revocations with ids.
func (s *revocationService) submitRevocations(ctx context.Context, expiresAtMs int64, ids ...protocol.OperationID) ([]outbox.Result, error) {
	return s.finalizeRevocations(ctx, s.buildRevocations(expiresAtMs, ids))
}

// finalizeRevocations returns the final entries of revocations, or an error once ctx has ended or revocationTimeout has passed.
func (s *revocationService) finalizeRevocations(ctx context.Context, revocations []protocol.Operation) ([]outbox.Result, error) {
	results := s.Submissions.Submit(ctx, revocations, outbox.SubmitOptions{WaitTimeout: revocationTimeout})
	for _, result := range results {
		if result.Err != nil || result.Status != outbox.StatusFinal {
			return nil, cmp.Or(result.Err, errors.New("the revocation is not final on the ledger yet"))
		}
	}
	return results, nil
}

// revokeOnLedger returns once the final ledger has revoked the tokens with ids, and every token with name
// that any node has created before the call. position is that of the entry for name.
func (s *revocationService) revokeOnLedger(ctx context.Context, name string, ids []protocol.OperationID) (position uint64, _ error) {
	if s.Node.GetStatus().State == client.NodeSyncing {
		return 0, errors.New("this node is syncing")
	}
	for {
		version := s.Store.GetHead().Configuration.ProtocolVersion
		nameID, err := tokenstore.FindNextNameRevocationID(s.getTokenLedger(), name)
		if err != nil {
			return 0, err
		}
		expiresAtMs := s.newRevocationExpiryMs()
		results, err := s.submitRevocations(ctx, expiresAtMs, append([]protocol.OperationID{nameID}, ids...)...)
		if err != nil {
			return 0, err
		}
		// An earlier request's entry may precede the creation of a token. So may one in the form of a later protocol version, which takes precedence.
		if results[0].Operation.ExpiresAtMs == expiresAtMs && version == s.Store.GetHead().Configuration.ProtocolVersion {
			return results[0].Position, nil
		}
	}
}

// revokeUnstatedDescendants ends the tokens that a token with name has created under release 0.4.0 or earlier, if this node may
// lack their records. It must precede the fence of name: a node that knows only that fence takes them for spared by release 0.4.0.
func (s *revocationService) revokeUnstatedDescendants(ctx context.Context, name string) error {
	configuration := s.Store.GetHead().Configuration
	if s.Network.Configuration.IsVersion5() || !configuration.IsVersion4() || !configuration.IsActive(s.Self) || !s.Tokens.MayLackDescendants(name) {
		return nil
	}
	_, err := s.revokeOnLedger(ctx, tokenstore.FormatDescendantsName(name), nil)
	// Each repeat takes another ID, and a node with a gap can use only the first few.
	if err != nil && (!errors.Is(err, tokenstore.ErrRevocationUnknown) || !s.Tokens.HasDescendantsRevocation(s.getTokenLedger(), name)) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"token %q is revoked, but the member's other nodes may still accept the tokens that it created: %v; repeat the request", name, err)
	}
	return nil
}

// publishRevocation returns nil once no node of the member can accept a token with name, which this node has revoked.
// From protocol version 4 on, the pending operations and counter legs of the token and its descendants have then ended too.
func (s *revocationService) publishRevocation(ctx context.Context, name string) error {
	mayPay := func() bool { return s.canMemberFence() && s.Store.GetHead().Configuration.IsActive(s.Self) }
	couldPay := mayPay()
	err := s.publishRevocationAtHead(ctx, name)
	if err == nil && !couldPay && mayPay() { // The node was behind the registration of a key, a reinstatement or the activation.
		return s.publishRevocationAtHead(ctx, name)
	}
	return err
}

// publishRevocationAtHead is publishRevocation for the member's authority at the node's last checkpoint.
func (s *revocationService) publishRevocationAtHead(ctx context.Context, name string) error {
	ids, err := s.Tokens.ListUnpublishedRevocationIDs(s.getTokenLedger(), name)
	if err != nil {
		return err
	}
	if err = s.fenceName(ctx, name, ids); err == nil {
		err = s.fenceCredentials(ctx, s.listUnfencedCredentials(name))
	} else if errors.Is(err, outbox.ErrNoPaymentKey) {
		err = s.waitForFenceOfPeer(ctx, name, ids)
	}
	if err == nil {
		return nil
	} else if !errors.Is(err, errNoFence) {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"token %q is revoked at this node, but its pending payments may still pay, and the member's other nodes may still accept it: %v; "+
				"repeat the request here or at another node of the member", name, err)
	}
	if s.isRemoved() {
		return s.checkRemovedMemberHasOneNode(name)
	}
	if s.isOnlyNode() {
		if s.canPublishRevocations() {
			// The revocation holds without the entry, and republishRevocations retries.
			_, _ = s.submitRevocations(ctx, s.newRevocationExpiryMs(), ids...)
		}
		return nil
	}
	if _, err := s.revokeOnLedger(ctx, name, ids); err != nil {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"token %q is revoked at this node, but the member's other nodes may still accept it: %v; repeat the request, or send it to each of them", name, err)
	}
	return nil
}

// checkRemovedMemberHasOneNode fails permanently if the member had another node at its removal. It can write no entry, and its
// nodes no longer exchange tokens.
func (s *revocationService) checkRemovedMemberHasOneNode(name string) error {
	deactivationTime := time.UnixMilli(s.Store.GetHead().Governance.GetMemberTimes(s.Self).SuspendedAtMs)
	if s.Store.CountRecentNodes(s.Network, s.Self, 0, deactivationTime) == 1 {
		return nil
	}
	return newProblem(http.StatusForbidden, client.CodeKeyNotAuthorized,
		"token %q is revoked at this node and nothing can pay, but a removed member cannot tell its other nodes; send this request once to each of them, which respond alike", name)
}

// checkNameIsReusable refuses a new token while an earlier revocation of its name, which would end it too, is in transit.
func (s *revocationService) checkNameIsReusable(ctx context.Context, name string) error {
	if !s.Tokens.IsShared() || name == "" {
		return nil
	}
	ids, listErr := s.Tokens.ListUnpublishedRevocationIDs(s.getTokenLedger(), name)
	nameID, findErr := tokenstore.FindNextNameRevocationID(s.getTokenLedger(), name)
	if err := cmp.Or(listErr, findErr); err != nil {
		return err
	}
	if s.isPendingRevocation(nameID) {
		ids = append(ids, nameID)
	}
	if _, err := s.submitRevocations(ctx, s.newRevocationExpiryMs(), ids...); err != nil {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "an earlier token %q is being revoked: %v; repeat the request, or choose another name", name, err)
	}
	return nil
}

func (s *revocationService) isPendingRevocation(id protocol.OperationID) bool {
	return slices.ContainsFunc([]protocol.OperationID{id, protocol.DeriveRevocationID(id)}, func(entryID protocol.OperationID) bool {
		state, isFound, err := s.Submissions.GetState(protocol.OperationKey{Member: s.Self, ID: entryID})
		return err == nil && isFound && !state.Status.IsTerminal()
	})
}

func (s *revocationService) canPublishRevocations() bool {
	epoch := s.Network.GetCurrentEpoch()
	return epoch.IsActive(s.Self) && s.getReadiness().unreadiness == nil
}

// republishRevocations puts on the ledger the revocations from a stall, from protocol version 1 and from release 0.2.0.
func (s *revocationService) republishRevocations(ctx context.Context) {
	ticker := time.NewTicker(republicationInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if s.Tokens.CountTokens() == 0 || !s.canPublishRevocations() {
			continue
		}
		fenceErr := errors.Join(s.applyLedgerRevocations(), s.republishFences(ctx))
		ids, err := s.Tokens.ListUnpublishedRevocationIDs(s.getTokenLedger(), "")
		if len(ids) > 0 {
			_, err = s.submitRevocations(ctx, s.newRevocationExpiryMs(), ids[:min(len(ids), maxRepublicationCount)]...)
		}
		if err = errors.Join(err, fenceErr); err != nil && ctx.Err() == nil {
			s.Logger.Warn("failed to publish the revocations of tokens", "count", len(ids), "error", err)
		}
	}
}
