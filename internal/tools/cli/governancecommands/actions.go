package governancecommands

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

// actionResult is the output of a command whose action is final.
type actionResult struct {
	// Position is nil if the ledger already had the values of an update, so that nothing was sent.
	Position *uint64 `json:"position,omitempty"`
	Epoch    uint32  `json:"epoch"`
	// Hash identifies the proposal of the action, if any. Proposal is nil once that is closed.
	Hash     string           `json:"hash,omitempty"`
	Proposal *client.Proposal `json:"proposal,omitempty"`
	// Outcome says why the proposal is closed.
	Outcome string `json:"outcome,omitempty"`
	// EndedCount is the number of pending operations that a revocation of the payment key has given an outcome.
	EndedCount *int `json:"ended_count,omitempty"`
}

// The values of actionResult.Outcome.
const (
	outcomeEnacted    = "enacted"
	outcomeWithdrawn  = "withdrawn"
	outcomeNotEnacted = "not_enacted"
)

// setProposal describes the proposal of action, which has r.Hash, in state. It was open, or not yet proposed, in openEpoch.
func (r *actionResult) setProposal(state *administration.State, action governance.Action, openEpoch uint32) {
	r.Epoch, r.Proposal = state.Current.Number, state.FindProposal(r.Hash)
	switch {
	case r.Proposal != nil:
	case action.Type == governance.ActionWithdraw:
		r.Outcome = outcomeWithdrawn
	case r.Epoch <= openEpoch:
		r.Outcome = outcomeNotEnacted
	case action.Change.IsInEffect(state.Current): // Otherwise another action may have ended the epoch, or reverted the change.
		r.Outcome = outcomeEnacted
	}
}

type actionBuilder func(state *administration.State, arguments []string) (governance.Action, error)

// addSigning makes command sign the result of build, and submit it or write it to --output.
func (e *environment) addSigning(command *cobra.Command, build actionBuilder) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&e.keyFile, "key", "", "the member's administration key `FILE`: its private key, or its SSH public key if an agent has it")
	flags.StringVar(&e.stateFile, "state", "", "take the state from `FILE`, the output of 'list --json', instead of the node")
	flags.StringVar(&e.outputFile, "output", "", "write the signed action to `FILE` for 'submit', instead of sending it")
	flags.BoolVar(&e.isForced, "force", false, "sign even if the member's node is not known to be able to follow the action")
	usage.RequireFlags(command, "key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := usage.RejectEmptyFlags(command); err != nil {
			return err
		}
		key, err := config.ReadSigner(e.keyFile)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		state, err := e.loadState(command)
		if err != nil {
			return err
		}
		e.member, err = state.FindAdministrator(key.GetPublicKey())
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		action, err := build(state, arguments)
		if err != nil {
			return err
		}
		return e.runAction(command, state, key, action)
	}
	return command
}

func (e *environment) runAction(command *cobra.Command, state *administration.State, key protocol.Signer, action governance.Action) error {
	member := e.member
	if action.Update != nil {
		action.Update = new(action.Update.OmitCurrentValues(state.Current, state.Current.Members[member].Name))
		if *action.Update == (governance.Update{}) {
			return e.reportRepeatedUpdate(command, state)
		}
	}
	isRevocation := action.Type == governance.ActionRevokePaymentKey
	if isRevocation && state.CanCancel(member) && e.stateFile == "" && e.outputFile == "" && state.Checkpoint.IsCurrent {
		return e.cancelPendingOperations(command, state, key, actionResult{Epoch: state.Current.Number})
	}
	if err := state.CheckChange(member, action); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	otherStates, err := e.readOtherStates()
	if err != nil {
		return err
	}
	if err := state.CheckNode(member, action, otherStates...); err != nil && !e.isForced {
		return fmt.Errorf("nothing was signed: %w; --force skips this check", err)
	}
	batch, err := state.RequestSignedAction(command.Context(), key, action)
	if err != nil {
		return err
	}
	isVote := action.Type == governance.ActionPropose || action.Type == governance.ActionVote
	if isVote {
		printWarnings(command, state, action.Change)
	}
	if e.outputFile != "" {
		fmt.Fprintf(command.ErrOrStderr(), "Signed as %s: %s\n", state.Current.Members[member].Name, action.Encode())
		return config.CreateJSONFile(e.outputFile, batch)
	}
	result, state, err := e.submitSupport(command, state, key, action, batch)
	if err != nil {
		return err
	}
	if isRevocation && state.CanCancel(member) {
		return e.cancelPendingOperations(command, state, key, result)
	}
	if isVote && state.AwaitsReadiness(member, action.Change) {
		if result, err = e.declareReadiness(command, state, key, member, action.Change, result); err != nil {
			return fmt.Errorf("the vote for proposal %s is final, but the declaration of readiness failed: %w", action.Change.ComputeHash(), err)
		}
	}
	return e.printResult(command, result)
}

// cancelPendingOperations follows the revocation of the payment key with result. No node can record an outcome without that key.
func (e *environment) cancelPendingOperations(command *cobra.Command, state *administration.State, key protocol.Signer, result actionResult) error {
	node, err := e.NewClient()
	if err != nil {
		return err
	}
	endedCount, err := state.CancelPendingOperations(command.Context(), node, key, e.member)
	if err != nil {
		return fmt.Errorf("the payment key is revoked, and nothing can pay, but pending operations still lack an outcome: %w; repeat the command", err)
	}
	result.EndedCount = &endedCount
	return e.printResult(command, result)
}

// reportRepeatedUpdate ends an update whose values state already has. Only a current state proves that
// they are still registered.
func (e *environment) reportRepeatedUpdate(command *cobra.Command, state *administration.State) error {
	if e.stateFile != "" || e.outputFile != "" || !state.Checkpoint.IsCurrent {
		return fmt.Errorf("nothing was signed: epoch %d already has these values; 'lindqvist governance list' shows whether it is current", state.Current.Number)
	}
	return e.printResult(command, actionResult{Epoch: state.Current.Number})
}

// declareReadiness follows the vote of a member whose readiness counts. It returns voteResult if the node is not ready.
func (e *environment) declareReadiness(command *cobra.Command, state *administration.State, key protocol.Signer,
	member protocol.MemberIndex, change *governance.Change, voteResult actionResult) (actionResult, error) {
	action := governance.Action{Type: governance.ActionReady, Change: change}
	if err := state.CheckNode(member, action); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Readiness was not declared: %v. If the node becomes able to sign, run 'lindqvist governance ready'.\n", err)
		return voteResult, nil
	}
	batch, err := state.RequestSignedAction(command.Context(), key, action)
	if err != nil {
		return voteResult, err
	}
	result, _, err := e.submitSupport(command, state, key, action, batch)
	if err != nil {
		// Another member's action may have enacted the proposal in the meantime.
		if latest, fetchErr := e.fetchState(command); fetchErr == nil && latest.FindProposal(voteResult.Hash) == nil {
			voteResult.setProposal(latest, action, voteResult.Epoch)
			return voteResult, nil
		}
	}
	return result, err
}

func printWarnings(command *cobra.Command, state *administration.State, change *governance.Change) {
	if next, err := change.ApplyUnchecked(state.Current); err == nil {
		for _, warning := range ceremony.ListWarnings(next) {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: after this change, %s.\n", warning)
		}
	}
}

// maxSupportAttemptCount bounds how often one vote or declaration of readiness is signed.
const maxSupportAttemptCount = 5

// submitSupport is submitAction for the batch of action, which was signed on state. If a vote or a declaration of readiness
// is refused, and the configuration has changed since, it signs it again, so that the node judges it on the new one.
func (e *environment) submitSupport(command *cobra.Command, state *administration.State, key protocol.Signer,
	action governance.Action, batch client.SignedBatch) (actionResult, *administration.State, error) {
	for attemptCount := 1; ; attemptCount++ {
		result, latest, err := e.submitAction(command, batch)
		isRefused := errors.Is(err, administration.ErrRejected) || client.HasCode(err, client.CodeBatchRefused)
		if !isRefused || action.Change == nil || action.Type == governance.ActionWithdraw || attemptCount == maxSupportAttemptCount {
			return result, latest, err
		}
		latest, fetchErr := e.fetchState(command)
		if fetchErr != nil || latest.Current.Number <= state.Current.Number || latest.FindProposal(action.Change.ComputeHash().String()) == nil {
			return result, nil, err
		}
		state = latest
		if batch, err = state.RequestSignedAction(command.Context(), key, action); err != nil {
			return result, nil, err
		}
	}
}

// submitAction waits until the action in batch is final, and returns the state after it.
func (e *environment) submitAction(command *cobra.Command, batch client.SignedBatch) (result actionResult, _ *administration.State, _ error) {
	decoded, err := protocol.DecodeBatch(batch.Encoded)
	if err != nil || len(decoded.Operations) != 1 || decoded.Operations[0].Kind != protocol.KindGovernance {
		return result, nil, errors.Join(errors.New("the batch is not one signed governance action"), err)
	}
	action, err := governance.DecodeAction(decoded.Operations[0].Payload, protocol.LatestVersion)
	if err != nil {
		return result, nil, err
	}
	node, err := e.NewClient()
	if err != nil {
		return result, nil, err
	}
	status, err := node.GetStatus(command.Context())
	if err != nil {
		return result, nil, fmt.Errorf("nothing was sent: %w", err)
	}
	var stateBeforePromotion *administration.State
	if action.Update != nil && action.Update.PromoteSecondary != 0 {
		if stateBeforePromotion, err = administration.FetchState(command.Context(), node); err != nil {
			return result, nil, fmt.Errorf("nothing was sent: %w", err)
		}
	}
	operation, err := administration.SubmitAction(command.Context(), node, batch)
	if err != nil {
		return result, nil, fmt.Errorf("%w; 'lindqvist governance list' shows the current state", err)
	}
	state, err := administration.FetchStateAfterAction(command.Context(), node, *operation.Position)
	if err != nil {
		return result, nil, fmt.Errorf("the action is final at position %d, but the state after it is unknown: %w", *operation.Position, err)
	}
	if stateBeforePromotion != nil {
		if err := state.CheckPromotionResult(stateBeforePromotion, decoded.Member, *operation.Position); err != nil {
			return result, nil, err
		}
	}
	if action.Update != nil && action.Update.IdentityKey != (protocol.PublicKey{}) {
		// Signers that have not entered the new epoch accept only the old key.
		if err := state.AwaitLaterCheckpoint(command.Context(), node); err != nil {
			return result, nil, fmt.Errorf("the update is final at position %d, but keep the old identity key until the node has a later checkpoint: %w", *operation.Position, err)
		}
	}
	result = actionResult{Position: operation.Position, Epoch: state.Current.Number}
	if action.Change != nil {
		result.Hash = action.Change.ComputeHash().String()
		result.setProposal(state, action, status.Checkpoint.Epoch)
		if *operation.Position < status.Checkpoint.LedgerSize && result.Outcome != outcomeWithdrawn {
			result.Outcome = "" // The action is a repeat, so the proposal may have closed in any earlier epoch.
		}
	}
	return result, state, nil
}

func (e *environment) newProposalCommands() (commands []*cobra.Command) {
	for actionType, summary := range map[governance.ActionType]string{
		governance.ActionVote:     "Vote for an open proposal; a signer or producer with a healthy node also declares readiness",
		governance.ActionReady:    "Declare, without voting, that the member's node can sign after a proposal",
		governance.ActionWithdraw: "Close the member's own proposal, or leave it to another member that has also proposed it",
	} {
		command := &cobra.Command{Use: string(actionType) + " --key FILE HASH", Short: summary, Args: usage.RequireArguments(1)}
		commands = append(commands, e.addSigning(command, func(state *administration.State, hashes []string) (governance.Action, error) {
			change, err := state.FindChange(hashes[0])
			return governance.Action{Type: actionType, Change: change}, err
		}))
	}
	return commands
}
