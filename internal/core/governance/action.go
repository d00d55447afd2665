// Package governance changes the configuration: by a vote of the members, or by one member for its
// own keys and address. It is deterministic, and runs as part of ledger execution.
package governance

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/canonicaljson"
)

// MaxActionSizeBytes bounds an encoded action.
const MaxActionSizeBytes = 64 << 10

// ActionType selects what an Action does.
type ActionType string

// The action types.
const (
	// ActionPropose opens a proposal for Change, unless one is open, and votes for it.
	ActionPropose ActionType = "propose"
	// ActionVote votes for the open proposal of Change.
	ActionVote ActionType = "vote"
	// ActionReady declares that the member's node is ready to sign once Change takes effect. It is
	// not a vote.
	ActionReady ActionType = "ready"
	// ActionWithdraw closes the member's own proposal of Change.
	ActionWithdraw ActionType = "withdraw"
	// ActionUpdate applies Update to the member itself, without a vote.
	ActionUpdate ActionType = "update"
	// ActionRevokePaymentKey leaves the member without a payment key. It is never rate-limited.
	ActionRevokePaymentKey ActionType = "revoke_payment_key"
)

// Action is the payload of a governance operation.
type Action struct {
	Type   ActionType `json:"type"`
	Change *Change    `json:"change,omitempty"`
	Update *Update    `json:"update,omitempty"`
}

// Encode returns the canonical payload of a, which is its compact JSON.
func (a Action) Encode() []byte { return canonicaljson.Encode(a, protocol.LatestVersion) }

// BuildOperation returns the operation that carries a. Its batch needs the administration key.
func (a Action) BuildOperation(member protocol.MemberIndex, id protocol.OperationID, expiresAtMs int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindGovernance, Member: member, Creditor: member, ID: id, ExpiresAtMs: expiresAtMs, Payload: a.Encode()}
}

// DecodeAction decodes a payload. It accepts only the canonical encoding of the fields that the epoch's
// protocolVersion has, so that validity depends neither on later versions' fields nor
// on how a JSON parser treats repeated keys, letter case or invalid text.
func DecodeAction(payload []byte, protocolVersion uint32) (Action, error) {
	if len(payload) > MaxActionSizeBytes {
		return Action{}, fmt.Errorf("action size %d exceeds the maximum %d", len(payload), MaxActionSizeBytes)
	}
	var action Action
	for _, target := range []any{&actionLists{}, &action} {
		if err := json.Unmarshal(payload, target); err != nil {
			return Action{}, fmt.Errorf("decode action: %w", err)
		}
	}
	if !bytes.Equal(canonicaljson.Encode(action, protocolVersion), payload) {
		return Action{}, fmt.Errorf("the action is not in its canonical encoding for protocol version %d", protocolVersion)
	}
	var needsChange, needsUpdate bool
	switch action.Type {
	case ActionPropose, ActionVote, ActionReady, ActionWithdraw:
		needsChange = true
	case ActionUpdate:
		needsUpdate = true
	case ActionRevokePaymentKey:
	default:
		return Action{}, fmt.Errorf("action type %.40q is undefined", action.Type)
	}
	if needsChange != (action.Change != nil) || needsUpdate != (action.Update != nil) {
		return Action{}, fmt.Errorf("action type %q: expected change present %t and update present %t", action.Type, needsChange, needsUpdate)
	}
	return action, nil
}
