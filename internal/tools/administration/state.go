// Package administration is the client side of governance. It reads the state from a node, signs
// actions with the administration key, and checks that the member's own node can follow them.
package administration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// State is a node's governance response with its configuration decoded.
type State struct {
	client.Governance
	Current     *protocol.Configuration
	genesisHash protocol.Hash
	reference   protocol.Reference
}

// FetchState reads the state from a node.
func FetchState(ctx context.Context, node *client.Client) (*State, error) {
	response, err := node.GetGovernance(ctx)
	if err != nil {
		return nil, err
	}
	return DecodeState(response)
}

// DecodeState decodes a node's response.
func DecodeState(response client.Governance) (*State, error) {
	s := &State{Governance: response, Current: &protocol.Configuration{}, reference: protocol.Reference{Slot: protocol.Slot(response.Checkpoint.Slot)}}
	if err := errors.Join(protocol.DecodeJSON(response.Configuration, s.Current),
		s.genesisHash.UnmarshalText([]byte(response.GenesisHash)), s.reference.Block.UnmarshalText([]byte(response.Checkpoint.Block))); err != nil {
		return nil, fmt.Errorf("invalid governance state: %w", err)
	}
	if err := s.Current.ValidateMembers(); err != nil {
		return nil, fmt.Errorf("invalid governance state: %w", err)
	}
	return s, nil
}

// GetGenesisHash returns the hash that signatures on this ledger cover.
func (s *State) GetGenesisHash() protocol.Hash { return s.genesisHash }

// FindProposal returns the open proposal with the given hash, or nil.
func (s *State) FindProposal(hash string) *client.Proposal {
	if index := slices.IndexFunc(s.Proposals, func(proposal client.Proposal) bool { return proposal.Hash == hash }); index >= 0 {
		return &s.Proposals[index]
	}
	return nil
}

// FindChange returns the change of an open proposal. It checks the hash, so that a node cannot
// obtain a signature for another change.
func (s *State) FindChange(hash string) (*governance.Change, error) {
	proposal := s.FindProposal(hash)
	if proposal == nil {
		return nil, fmt.Errorf("no open proposal has the hash %q: it is incomplete, or the proposal was enacted, withdrawn or has expired", hash)
	}
	if len(proposal.Change) == 0 {
		return nil, fmt.Errorf("the node started from a snapshot after entry %d, which opened proposal %s: wait for another member's vote, or use --state from another member", proposal.Position, hash)
	}
	change := &governance.Change{}
	if err := protocol.DecodeJSON(proposal.Change, change); err != nil {
		return nil, fmt.Errorf("decode the change of proposal %s: %w", hash, err)
	}
	if actual := change.ComputeHash().String(); actual != hash {
		return nil, fmt.Errorf("the change listed for proposal %s has the hash %s", hash, actual)
	}
	return change, nil
}

// FindAdministrator returns the active member whose administration key is key.
func (s *State) FindAdministrator(key protocol.PublicKey) (protocol.MemberIndex, error) {
	index := slices.IndexFunc(s.Current.Members, func(member *protocol.Member) bool {
		return member.Keys.Administration == key && member.State == protocol.MemberActive
	})
	if index < 0 {
		return 0, fmt.Errorf("key %s is not the administration key of an active member in epoch %d", key, s.Current.Number)
	}
	return protocol.MemberIndex(index), nil
}

// SignAction returns the batch of one action under a new ID. It stays valid for the maximum lifetime
// after the state's checkpoint, which leaves time to carry it to a node.
func (s *State) SignAction(key protocol.Signer, action governance.Action) (client.SignedBatch, error) {
	return s.RequestSignedAction(context.Background(), key, action)
}

// RequestSignedAction is SignAction with a ctx that ends the wait for an external signer.
func (s *State) RequestSignedAction(ctx context.Context, key protocol.Signer, action governance.Action) (client.SignedBatch, error) {
	member, err := s.FindAdministrator(key.GetPublicKey())
	if err != nil {
		return client.SignedBatch{}, err
	}
	if _, err := governance.DecodeAction(action.Encode(), s.Current.ProtocolVersion); err != nil {
		return client.SignedBatch{}, err
	}
	operation := action.BuildOperation(member, protocol.SetIDTime(uuid.New(), s.Checkpoint.Time.UnixMilli()), s.Checkpoint.Time.UnixMilli()+s.MaxLifetimeMs)
	return s.requestSignedBatch(ctx, key, []protocol.Operation{operation})
}

func (s *State) requestSignedBatch(ctx context.Context, key protocol.Signer, operations []protocol.Operation) (client.SignedBatch, error) {
	batch, err := protocol.SignBatch(s.genesisHash, key, s.reference, operations)
	if err == nil {
		batch, err = batch.RequestSigned(ctx)
	}
	if err != nil {
		return client.SignedBatch{}, err
	}
	return client.SignedBatch{Encoded: batch.Encoded}, nil
}

// ErrRejected reports an action that the ledger has rejected.
var ErrRejected = errors.New("the ledger rejected the action, because another action preceded it or a chain block's limit was reached")

// SubmitAction sends a result of SignAction, and returns once it is final. Sending it again is safe.
func SubmitAction(ctx context.Context, node *client.Client, batch client.SignedBatch) (*client.Operation, error) {
	results, err := submitAcrossRestart(ctx, node, batch)
	switch {
	case err != nil:
		return nil, err
	case results[0].Error != nil:
		return nil, results[0].Error
	case results[0].Status == client.StatusRejected:
		return results[0].Operation, ErrRejected
	case results[0].Status != client.StatusFinal:
		return results[0].Operation, fmt.Errorf("the action is %s", results[0].Status)
	}
	return results[0].Operation, nil
}

// checkpointPollInterval spaces the requests of AwaitLaterCheckpoint.
const checkpointPollInterval = 200 * time.Millisecond

// AwaitLaterCheckpoint returns once node has a checkpoint after that of s. A quorum of the signers has then
// entered the epoch of s, whereas node alone may hold the certificate that started it.
func (s *State) AwaitLaterCheckpoint(ctx context.Context, node *client.Client) error {
	for {
		status, err := node.GetStatus(ctx)
		if err != nil || status.Checkpoint.Slot > s.Checkpoint.Slot {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(checkpointPollInterval):
		}
	}
}
