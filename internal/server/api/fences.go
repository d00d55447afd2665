package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// errNoFence means that a revocation proceeds without a fence: the ledger has none, this node has no payment key to sign one,
// or the token could submit nothing.
var errNoFence = errors.New("this node has signed no fence")

// encodeCredential returns the credential for the operations of token, or nil if they carry none.
func (s *revocationService) encodeCredential(token *tokenstore.Token) []byte {
	if token.IsRoot() || !s.Store.GetHead().Configuration.IsVersion4() {
		return nil
	}
	return s.Tokens.EncodeCredential(token)
}

// mayAdmitVersion3Expiry reports whether a new operation can have an expiry that protocol version 3 has admitted too.
func (s *revocationService) mayAdmitVersion3Expiry() bool {
	return s.Store.MayPredateVersion4(s.Store.GetHead().Checkpoint.Slot)
}

// mayHoldUncheckedRows reports whether request has the form in which the file commands of releases up to 0.3.0 send or repeat rows.
func mayHoldUncheckedRows(request *http.Request) bool {
	return request.URL.Path == "/v1/transfers/bulk" && request.URL.Query().Get("omit_memos") == "true"
}

// attributeOperations gives operations the credential of the request's token. With mayPredateVersion4, that has the form of protocol
// version 3, which an exchange lacks. See journal/operations-across-the-activation.md.
func (s *revocationService) attributeOperations(request *http.Request, operations []protocol.Operation, mayPredateVersion4 bool) {
	token := getToken(request)
	if !mayPredateVersion4 {
		addCredential(operations, s.encodeCredential(token))
		return
	}
	var credential []byte
	if !token.IsRoot() {
		credential = s.Tokens.EncodeCredential(token)
	}
	mayHoldRows := mayHoldUncheckedRows(request)
	for index := range operations {
		if operation := &operations[index]; operation.Kind.IsRevocable() {
			operation.SetVersion3Request(operation.IsPlainTransfer() && !mayHoldRows, credential)
		}
	}
}

// addCredential sets the protocol.ExtensionCredential of operations, unless credential is nil.
func addCredential(operations []protocol.Operation, credential []byte) {
	if credential == nil {
		return
	}
	onlyCredential := protocol.Extensions(nil).ReplaceValue(protocol.ExtensionCredential, credential)
	for index := range operations {
		if extensions := &operations[index].Extensions; len(*extensions) == 0 {
			*extensions = onlyCredential
		} else {
			*extensions = extensions.ReplaceValue(protocol.ExtensionCredential, credential)
		}
	}
}

// canMemberFence is false while the payment key is revoked. That revocation has ended the operations of every token.
func (s *revocationService) canMemberFence() bool {
	configuration := s.Store.GetHead().Configuration
	return configuration.IsVersion4() && configuration.GetMemberKeys(s.Self).Payment != protocol.PublicKey{} && !s.isRemoved()
}

// buildFence lowers the bound of credential to the ledger's size. The ID derives from the checkpoint, so the repeats of a
// request during a stall share one pending fence.
func (s *revocationService) buildFence(credential protocol.Credential, expiresAtMs int64) protocol.Operation {
	checkpoint := s.Store.GetHead().Checkpoint
	credential.LedgerSize = min(credential.LedgerSize, checkpoint.LedgerSize)
	return protocol.NewFence(s.Self, tokenstore.ComputeFenceID(credential, checkpoint.Block), credential, expiresAtMs)
}

// fenceName returns nil once the final ledger rejects the operations of every token with name that any node has created before
// the call. The token revocations with revocationIDs accompany the fence. It can return errNoFence.
func (s *revocationService) fenceName(ctx context.Context, name string, revocationIDs []protocol.OperationID) error {
	if !s.canMemberFence() || (s.isOnlyNode() && !s.Tokens.HasNameWithScope(name, client.ScopeSubmit)) {
		return errNoFence
	}
	if s.Node.GetStatus().State == client.NodeSyncing {
		return errors.New("this node is syncing")
	}
	if !s.Store.GetHead().Configuration.IsActive(s.Self) {
		revocationIDs = nil
	}
	credential := s.Tokens.FindRevokedCredential(name)
	for {
		expiresAtMs := s.newRevocationExpiryMs()
		operations := slices.Insert(s.buildRevocations(expiresAtMs, revocationIDs), 0, s.buildFence(credential, expiresAtMs))
		results, err := s.finalizeRevocations(ctx, operations)
		if errors.Is(err, outbox.ErrNoPaymentKey) {
			return errNoFence
		}
		if err != nil || s.isOnlyNode() {
			return err
		}
		// The position of this request's fence exceeds the ledger size of every token that another node has created before.
		if results[0].Operation.ExpiresAtMs == expiresAtMs {
			credential.LedgerSize = results[0].Position
			_, err = s.finalizeRevocations(ctx, []protocol.Operation{s.buildFence(credential, expiresAtMs)})
			return err
		}
	}
}

// checkVersion3OperationsEnded fails while a token with name can have requested, in protocol version 3, something that can still pay.
// No fence ends a counter leg or an exchange of that version, or an operation that release 0.3.0 accepted: those have no
// credential, and execution cannot tell them from those that a client signed. Only their expiry or a cutoff ends them.
func (s *revocationService) checkVersion3OperationsEnded(name string) error {
	head, activation := s.Store.GetHead(), s.Store.GetLastVersion3Checkpoint()
	activationMs := s.Network.GetSlotTimeMs(activation.Slot)
	couldSubmit := func(token *tokenstore.Token) bool {
		return token.GetName() == name && token.HasScope(client.ScopeSubmit) && token.GetCredential().LedgerSize < activation.LedgerSize
	}
	if activation.Slot == 0 || !s.mayAdmitVersion3Expiry() || head.Governance.GetMemberTimes(s.Self).CutoffAtMs > activationMs ||
		(s.isOnlyNode() && !slices.ContainsFunc(s.Tokens.ListTokens(), couldSubmit)) { // Another node can have further tokens with name.
		return nil
	}
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"token %q is revoked, but an exchange or counter leg that it requested before protocol version 4, or a payment that release 0.3.0 accepted from it, "+
			"can pay until %s; repeat the request after that time, or revoke the payment key first",
		name, time.UnixMilli(activationMs+s.Network.Timing.MaxLifetimeMs).UTC().Format(time.RFC3339Nano))
}

// republishFences submits the fences that the ledger lacks: after a stall or a lost outbox, or for a node without a payment key.
func (s *revocationService) republishFences(ctx context.Context) error {
	if !s.canMemberFence() {
		return nil
	}
	credentials := s.Tokens.ListUnfencedCredentials(s.getTokenLedger())
	var fences []protocol.Operation
	for _, credential := range credentials[:min(len(credentials), maxRepublicationCount)] {
		fences = append(fences, s.buildFence(credential, s.newRevocationExpiryMs()))
	}
	if _, err := s.finalizeRevocations(ctx, fences); !errors.Is(err, outbox.ErrNoPaymentKey) {
		return err
	}
	return nil
}

// checkCredentialIsNew refuses a token with name if the ledger has had no entry since the creation of a revoked one. Both would
// have the same credential, so the fence of the revoked token would end the new one.
func (s *revocationService) checkCredentialIsNew(ctx context.Context, name string) error {
	isUsed := func() bool {
		return s.Tokens.HasRevokedCredential(protocol.NewCredential(name, s.getTokenLedger().GetSize()))
	}
	if !s.canMemberFence() || !isUsed() {
		return nil
	}
	if err := s.republishFences(ctx); isUsed() {
		return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
			"an earlier token %q is being revoked: %v; repeat the request, or choose another name", name, cmp.Or(err, errNoFence))
	}
	return nil
}
