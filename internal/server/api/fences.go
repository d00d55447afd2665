package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// errNoFence means that a revocation proceeds without a fence: the ledger has none, or the member has no payment key.
var errNoFence = errors.New("this node has signed no fence")

var rootCredential = protocol.RootCredential.AppendTo(nil)

// encodeCredential returns the credential for the operations of token, or nil if they carry none.
func (s *revocationService) encodeCredential(token *tokenstore.Token) []byte {
	if token.IsRoot() || !s.Store.GetHead().Configuration.IsVersion4() {
		return nil
	} else if s.Store.GetHead().Configuration.IsVersion5() {
		return s.Tokens.EncodeCredentials(token, nil)
	}
	return s.Tokens.EncodeCredential(token)
}

// attributeApproval adds the approver of payment, if it has a named one, to the extension with tag of its operation.
func (s *revocationService) attributeApproval(token *tokenstore.Token, payment *tokenstore.Payment, tag protocol.ExtensionTag) {
	if payment.Operation == nil || !s.Store.GetHead().Configuration.IsVersion5() {
		return
	}
	if approver := s.Tokens.SelectApprover(token, payment); approver != nil {
		payment.Operation.Extensions = payment.Operation.Extensions.ReplaceValue(tag, s.Tokens.EncodeCredentials(token, approver))
	}
}

// mayAdmitVersion3Expiry reports whether a new operation can have an expiry that protocol version 3 has admitted too.
func (s *revocationService) mayAdmitVersion3Expiry() bool {
	return s.Store.MayPredateVersion4(s.Store.GetHead().Checkpoint.Slot)
}

// encodeCounterCredential is encodeCredential for a counter leg. A leg of the root token states a credential only while a fence
// would end it without one.
func (s *revocationService) encodeCounterCredential(token *tokenstore.Token) []byte {
	if token.IsRoot() && s.mayAdmitVersion3Expiry() && s.Store.GetHead().Records.IsFenced(s.Self, protocol.UnattributedCredential) {
		return rootCredential
	}
	return s.encodeCredential(token)
}

// mayHoldUncheckedRows reports whether request has the form in which the file commands of releases up to 0.3.0 send or repeat rows.
func mayHoldUncheckedRows(request *http.Request) bool {
	return request.URL.Path == "/v1/transfers/bulk" && request.URL.Query().Get("omit_memos") == "true"
}

// attributeOperations gives operations the credential of the request's token. With mayPredateVersion4, that has the form of protocol
// version 3, which an exchange lacks. See journal/decisions/payments/operations-across-the-activation.md.
func (s *revocationService) attributeOperations(request *http.Request, operations []protocol.Operation, mayPredateVersion4 bool) {
	token := getToken(request)
	if !mayPredateVersion4 {
		addCredential(operations, s.encodeCredential(token))
		if token.IsRoot() && len(operations) == 1 && operations[0].Kind == protocol.KindExchange && s.mayAdmitVersion3Expiry() {
			addCredential(operations, rootCredential) // An exchange is the only operation of its request.
		}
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
// the call. The token revocations with revocationIDs accompany the fence. It can return errNoFence or outbox.ErrNoPaymentKey.
func (s *revocationService) fenceName(ctx context.Context, name string, revocationIDs []protocol.OperationID) error {
	if !s.canMemberFence() {
		return errNoFence
	}
	if s.Node.GetStatus().State == client.NodeSyncing {
		return errors.New("this node is syncing")
	}
	if !s.Store.GetHead().Configuration.IsActive(s.Self) {
		revocationIDs = nil
	}
	credential, isOnlyNode := s.Tokens.FindRevokedCredential(name), s.isOnlyNode()
	if isOnlyNode { // A restored tokens directory can lack a later token with name.
		credential.LedgerSize = s.getTokenLedger().GetSize()
		s.fenceBounds.Store(name, credential.LedgerSize)
	}
	for {
		expiresAtMs := s.newRevocationExpiryMs()
		operations := slices.Insert(s.buildRevocations(expiresAtMs, revocationIDs), 0, s.buildFence(credential, expiresAtMs))
		if s.mayHaveVersion3Operations(name) && !s.Store.GetHead().Records.IsFenced(s.Self, protocol.UnattributedCredential) {
			operations = append(operations, s.buildFence(protocol.UnattributedCredential, expiresAtMs))
		}
		results, err := s.finalizeRevocations(ctx, operations)
		if err != nil || isOnlyNode {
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

// mayHaveVersion3Operations reports whether a token with name can have requested, in protocol version 3, an operation or a counter
// leg that has neither expired nor been cut off in version 4.
func (s *revocationService) mayHaveVersion3Operations(name string) bool {
	head, activation := s.Store.GetHead(), s.Store.GetLastVersion3Checkpoint()
	if activation.Slot == 0 || !s.mayAdmitVersion3Expiry() || head.Governance.GetMemberTimes(s.Self).CutoffAtMs > s.Network.GetSlotTimeMs(activation.Slot) {
		return false
	}
	couldSubmit := func(token *tokenstore.Token) bool {
		return token.GetName() == name && token.HasScope(client.ScopeSubmit) && token.GetCredential().LedgerSize < activation.LedgerSize
	}
	return !s.isOnlyNode() || slices.ContainsFunc(s.Tokens.ListTokens(), couldSubmit) // Another node can have further tokens with name.
}

// checkVersion3OperationsEnded fails while mayHaveVersion3Operations holds for name. A payment that release 0.3.0 accepted has no
// credential, and execution cannot tell it from one that a client signed. Only its expiry or a cutoff ends it.
func (s *revocationService) checkVersion3OperationsEnded(name string) error {
	if !s.mayHaveVersion3Operations(name) {
		return nil
	}
	payments := "a payment that release 0.3.0 accepted from it"
	if !s.Store.GetHead().Records.IsFenced(s.Self, protocol.UnattributedCredential) {
		payments = "a payment or counter leg that it requested before protocol version 4"
	}
	maxExpiryMs := s.Network.GetSlotTimeMs(s.Store.GetLastVersion3Checkpoint().Slot) + s.Network.Timing.MaxLifetimeMs
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable,
		"token %q is revoked, but %s can pay until %s; repeat the request after that time, or revoke the payment key first",
		name, payments, time.UnixMilli(maxExpiryMs).UTC().Format(time.RFC3339Nano))
}

// republishFences submits the fences that the ledger lacks: after a stall or a lost outbox, or for a node without a payment key.
func (s *revocationService) republishFences(ctx context.Context) error {
	if !s.canMemberFence() {
		return nil
	}
	credentials := s.Tokens.ListUnfencedCredentials(s.getTokenLedger(), s.Tokens.ListTokens())
	if s.Tokens.IsShared() {
		names, err := s.Tokens.ListUnfencedNames(s.getTokenLedger())
		if err != nil {
			return err
		}
		credentials = append(names, credentials...)
	}
	if err := s.fenceCredentials(ctx, credentials[:min(len(credentials), maxRepublicationCount)]); !errors.Is(err, outbox.ErrNoPaymentKey) {
		return err
	}
	return nil
}

// fenceCredentials returns nil once the fence of each of credentials is final.
func (s *revocationService) fenceCredentials(ctx context.Context, credentials []protocol.Credential) error {
	for chunk := range slices.Chunk(credentials, maxRepublicationCount) {
		var fences []protocol.Operation
		for _, credential := range chunk {
			fences = append(fences, s.buildFence(credential, s.newRevocationExpiryMs()))
		}
		if _, err := s.finalizeRevocations(ctx, fences); err != nil {
			return err
		}
	}
	return nil
}

// listUnfencedCredentials returns those of the known tokens that a revocation of name ends.
func (s *revocationService) listUnfencedCredentials(name string) []protocol.Credential {
	return s.Tokens.ListUnfencedCredentials(s.getTokenLedger(), s.Tokens.ListAffectedTokens(name))
}

// waitForFenceOfPeer is fenceName at a node without a payment key. Another node must write the fence, unless nothing
// that was signed for the tokens with name can still be valid.
func (s *revocationService) waitForFenceOfPeer(ctx context.Context, name string, revocationIDs []protocol.OperationID) error {
	s.fenceBounds.Delete(name)
	lifetime := time.Duration(s.Network.Timing.MaxLifetimeMs) * time.Millisecond
	knowsAllTokens := s.Tokens.HasHeardEveryPeer(tokenLeaseDuration) && s.Node.HasCaughtUp()
	// A suspension has ended the operations of every token.
	if !s.Store.GetHead().Configuration.IsActive(s.Self) || (knowsAllTokens && !s.Tokens.MayHaveSignedFor(name, lifetime)) {
		return errNoFence
	}
	position, err := s.revokeOnLedger(ctx, name, revocationIDs)
	if err != nil {
		return err
	}
	revocationTime, isFound, err := s.Tokens.FindRevocationTime(s.getTokenLedger(), name)
	if err != nil {
		return err
	}
	ledgerTime := s.Network.GetSlotTime(s.Store.GetHead().Checkpoint.Slot)
	if !isFound {
		revocationTime = ledgerTime
	}
	lastExpiry := revocationTime.Add(lifetime + protocol.MaxFinalityLag)
	isFenced := func() bool {
		return s.getTokenLedger().IsFenced(protocol.NewCredential(name, position)) && len(s.listUnfencedCredentials(name)) == 0
	}
	if (knowsAllTokens && ledgerTime.After(lastExpiry)) || (s.Tokens.IsShared() && waitUntil(ctx, republicationInterval+revocationTimeout, isFenced)) {
		return nil
	}
	return fmt.Errorf("this node has no payment key to sign a fence, and no other node has written one; start a node with that key, revoke the key, or wait until %s",
		lastExpiry.UTC().Format(time.RFC3339))
}

// checkCredentialIsNew refuses a token with name if the ledger has had no entry since the creation or revocation of an earlier one.
// The fence of the revoked token would end the new one.
func (s *revocationService) checkCredentialIsNew(ctx context.Context, name string) error {
	isUsed := func() bool {
		ledgerSize := s.getTokenLedger().GetSize()
		bound, _ := s.fenceBounds.Load(name)
		return bound == ledgerSize || s.Tokens.HasRevokedCredential(protocol.NewCredential(name, ledgerSize))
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
