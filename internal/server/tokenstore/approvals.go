package tokenstore

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	approvalLifetime = 24 * time.Hour
	// maxWaitingApprovalCount bounds the undecided approvals of one token. A further payment is refused without one.
	maxWaitingApprovalCount = 1000
	// maxComparedApprovalCount bounds the approvals of one ID whose memos one payment decrypts.
	maxComparedApprovalCount = 4
)

// Decision is the status of an approval. When nodes disagree, the higher value wins.
type Decision uint8

// The decisions.
const (
	Waiting Decision = iota
	Approved
	Declined
)

var decisionNames = []string{client.ApprovalWaiting, client.ApprovalApproved, client.ApprovalDeclined}

func (d Decision) String() string { return decisionNames[min(d, Declined)] }

// Approval is the request of one token to make one payment above its threshold.
type Approval struct {
	ID                     protocol.Hash
	Decision               Decision
	RequestedBy, DecidedBy string
	ExpiresAt              time.Time // Ledger time.
	EncodedOperation       []byte
	// TokenHash is that of the requesting token. It is zero for an approval of release 0.2.0.
	TokenHash protocol.Hash `json:",omitzero"`
	// ApproverHash is that of the last named token that approved.
	ApproverHash protocol.Hash `json:",omitzero"`
	// IsUsed is set once a node has admitted an attempt or signed a counter leg under the approval.
	IsUsed bool `json:",omitzero"`
	// IsUntracked is set if IsUsed may miss a use: release 0.2.0, which records none, has held the approval, or the
	// record of a node that may have held it is lost.
	IsUntracked bool `json:",omitzero"`
	// decliningPeers are the other nodes that have sent the approval as declined since this node started.
	decliningPeers []protocol.PublicKey
	// reportTimes is when each of the other nodes has last sent the approval. Copies share the map, so a change replaces it.
	reportTimes map[protocol.PublicKey]time.Time
}

// getRequestTime returns the ledger time of the requesting node at the first request.
func (a *Approval) getRequestTime() time.Time { return a.ExpiresAt.Add(-approvalLifetime) }

// decodePaymentKey returns the key of the operation, or zero if that is malformed.
func (a *Approval) decodePaymentKey() protocol.OperationKey {
	operation, err := codec.Decode(a.EncodedOperation, protocol.ReadOperation)
	if err != nil {
		return protocol.OperationKey{}
	}
	return operation.GetKey()
}

// ComputePaymentID identifies t and the content of payment, and is the ID of its approval. It uses a key that no
// response has, so that an ID confirms no guess of a memo.
func (t *Token) ComputePaymentID(payment Payment) protocol.Hash {
	hasher := hmac.New(sha256.New, t.Hash[:])
	hasher.Write(payment.EncodeContent(payment.Operation))
	return protocol.Hash(hasher.Sum(nil))
}

// findApprovalID is findExactApprovalID, unless that is unknown and token has requested the same payment in another message.
func (s *Store) findApprovalID(token *Token, payment Payment) protocol.Hash {
	id := s.findExactApprovalID(token, payment)
	if _, err := s.FindApproval(id); err == nil || payment.IsSamePayment == nil {
		return id
	}
	others := slices.DeleteFunc(s.ListPaymentApprovals(payment.Operation.GetKey()), func(other Approval) bool { return other.TokenHash != token.Hash })
	slices.SortStableFunc(others, func(left, right Approval) int { return cmp.Compare(right.Decision, left.Decision) })
	for _, other := range others[:min(len(others), maxComparedApprovalCount)] {
		if operation, err := codec.Decode(other.EncodedOperation, protocol.ReadOperation); err == nil && payment.IsSamePayment(&operation, payment.Operation) {
			return other.ID
		}
	}
	return id
}

// findExactApprovalID is ComputePaymentID, unless release 0.2.0, whose IDs omit the label, has stored the approval of payment.
func (s *Store) findExactApprovalID(token *Token, payment Payment) protocol.Hash {
	id, label := token.ComputePaymentID(payment), payment.Operation.Extensions.GetValue(protocol.ExtensionLabel)
	if _, err := s.FindApproval(id); err == nil || len(label) == 0 {
		return id
	}
	payment.Operation = new(*payment.Operation)
	payment.Operation.Extensions = payment.Operation.Extensions.ReplaceValue(protocol.ExtensionLabel, nil)
	stored, _ := s.FindApproval(token.ComputePaymentID(payment))
	operation, err := codec.Decode(stored.EncodedOperation, protocol.ReadOperation)
	if err == nil && bytes.Equal(operation.Extensions.GetValue(protocol.ExtensionLabel), label) {
		return stored.ID
	}
	return id
}

// requestApprovalLocked returns nil if payment is approved, and otherwise records that it waits.
func (s *Store) requestApprovalLocked(token *Token, id protocol.Hash, payment Payment) error {
	approval, isKnown := s.approvals[id]
	name, bounds := token.GetName(), token.findLimit(payment.Currency)
	switch {
	case approval.Decision == Approved && s.hasDeferredDeclineLocked(id):
		return ErrDeferred
	case s.isInForce(approval) && !payment.omitsApprover(approval):
		return nil
	case approval.Decision == Declined:
		return newDeclinedError(approval)
	case isKnown:
	case s.waitingCounts[token.Hash] >= maxWaitingApprovalCount:
		return fmt.Errorf("%w: token %q has the maximum of %d payments that wait for approval", ErrLimitExceeded, name, maxWaitingApprovalCount)
	default:
		s.mergeApprovalLocked(Approval{
			ID: id, RequestedBy: name, TokenHash: token.Hash, ExpiresAt: s.config.GetLedgerTime().Add(approvalLifetime),
			EncodedOperation: payment.Operation.AppendTo(nil),
		})
	}
	return fmt.Errorf("%w: %s exceeds the threshold %s of token %q; repeat the request after another token has approved %s",
		ErrApprovalRequired, bounds.formatMoney(payment.Amount), bounds.formatMoney(bounds.ApprovalThreshold), name, id)
}

func newDeclinedError(approval Approval) error {
	if approval.DecidedBy == "" {
		return fmt.Errorf("%w: the ledger has the decline of %s", ErrApprovalDeclined, approval.ID)
	}
	return fmt.Errorf("%w: token %q declined %s", ErrApprovalDeclined, approval.DecidedBy, approval.ID)
}

func (s *Store) mergeApprovalLocked(approval Approval) {
	known, isKnown := s.approvals[approval.ID]
	if s.identifyApprover(&approval); s.isObsolete(approval) {
		s.retainApprovalLocked(approval)
		return
	}
	merged := approval
	if isKnown {
		s.deleteApprovalLocked(known)
		isRenewal := known.Decision == Approved && !s.isInForce(known) && s.isInForce(approval)
		if known.Decision >= approval.Decision && !isRenewal {
			merged = known
		}
	}
	if merged.Decision == Declined { // A decline does not end a counter leg that was signed under the approval.
		merged.ApproverHash = cmp.Or(known.ApproverHash, approval.ApproverHash)
	}
	merged.IsUsed, merged.decliningPeers, merged.reportTimes = known.IsUsed || approval.IsUsed, known.decliningPeers, known.reportTimes
	merged.IsUntracked = known.IsUntracked || approval.IsUntracked || approval.TokenHash == protocol.Hash{}
	for _, peer := range approval.decliningPeers {
		if !slices.Contains(merged.decliningPeers, peer) {
			merged.decliningPeers = append(slices.Clip(merged.decliningPeers), peer)
		}
	}
	if merged.Decision == Waiting {
		s.waitingCounts[merged.TokenHash]++
	}
	s.approvals[merged.ID] = merged
	key := merged.decodePaymentKey()
	s.approvalIDsByPayment[key] = append(s.approvalIDsByPayment[key], merged.ID)
	if !isKnown || merged.Decision != known.Decision || merged.ApproverHash != known.ApproverHash || merged.IsUsed != known.IsUsed || merged.IsUntracked != known.IsUntracked {
		s.stateFile.version.Add(1)
	}
}

// predatesStoreLocked reports whether approval, which another node has sent, is unknown and older than this store.
// The node may then have used it with a directory that is lost.
func (s *Store) predatesStoreLocked(approval *Approval) bool {
	_, isKnown := s.approvals[approval.ID]
	return !isKnown && s.mayLackUseSinceLocked(approval, approval.getRequestTime())
}

// MayLackUseSince reports whether the token of approval can have used it at or after since, and before this store began.
func (s *Store) MayLackUseSince(approval Approval, since time.Time) bool {
	s.ConfirmTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.startTime.IsZero() || s.mayLackUseSinceLocked(&approval, since)
}

func (s *Store) mayLackUseSinceLocked(approval *Approval, since time.Time) bool {
	token := (*s.tokensByHash.Load())[approval.TokenHash]
	restoreTime := s.getRestoreTimeLocked()
	return since.Before(restoreTime) && (token == nil || token.CreatedAt.Before(restoreTime))
}

func (s *Store) markApprovalUsedLocked(id protocol.Hash) {
	if approval, isKnown := s.approvals[id]; isKnown {
		approval.IsUsed = true
		s.mergeApprovalLocked(approval)
	}
}

// isObsolete reports whether approval has expired, or waits for the decision on a revoked token's payment.
func (s *Store) isObsolete(approval Approval) bool {
	token := (*s.tokensByHash.Load())[approval.TokenHash]
	return approval.ExpiresAt.Before(s.config.GetLedgerTime()) || (approval.Decision == Waiting && token != nil && token.IsRevoked())
}

func (s *Store) deleteApprovalLocked(approval Approval) {
	if s.approvals[approval.ID].Decision == Waiting {
		s.waitingCounts[approval.TokenHash]--
	}
	delete(s.approvals, approval.ID)
	key := approval.decodePaymentKey()
	s.approvalIDsByPayment[key] = slices.DeleteFunc(s.approvalIDsByPayment[key], func(id protocol.Hash) bool { return id == approval.ID })
	if len(s.approvalIDsByPayment[key]) == 0 {
		delete(s.approvalIDsByPayment, key)
	}
}

func (s *Store) deleteExpiredApprovalsLocked() {
	for _, approval := range s.approvals {
		if s.isObsolete(approval) {
			s.deleteApprovalLocked(approval)
			s.retainApprovalLocked(approval)
		}
	}
	maps.DeleteFunc(s.expiredApprovals, func(_ protocol.Hash, approval Approval) bool { return !s.mayHavePendingUse(approval) })
}

// evictApprovalsWithOutcome deletes the undecided approvals whose ID has a permanent outcome, of each token that exceeds
// maxWaitingApprovalCount. addedCounts are the approvals that tokens are about to request, by their hash.
func (s *Store) evictApprovalsWithOutcome(addedCounts map[protocol.Hash]int) {
	isOverLimit := func(token protocol.Hash) bool {
		return s.waitingCounts[token]+addedCounts[token] > maxWaitingApprovalCount
	}
	var candidates []Approval
	s.mutex.Lock()
	if s.config.HasOutcome != nil && slices.ContainsFunc(slices.Collect(maps.Keys(s.waitingCounts)), isOverLimit) {
		for _, approval := range s.approvals {
			if approval.Decision == Waiting && isOverLimit(approval.TokenHash) {
				candidates = append(candidates, approval)
			}
		}
	}
	s.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(approval Approval) bool { return !s.config.HasOutcome(approval.decodePaymentKey()) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range candidates {
		if approval, isKnown := s.approvals[candidate.ID]; isKnown && approval.Decision == Waiting {
			s.deleteApprovalLocked(approval)
		}
	}
}

// FindApproval returns the approval with id, or an ErrNotFound.
func (s *Store) FindApproval(id protocol.Hash) (Approval, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findApprovalLocked(id)
}

func (s *Store) findApprovalLocked(id protocol.Hash) (Approval, error) {
	approval, isKnown := s.approvals[id]
	if !isKnown || s.isObsolete(approval) {
		return Approval{}, fmt.Errorf("approval %s: %w", id, ErrNotFound)
	}
	return s.withdrawRevokedDecision(approval), nil
}

// ListApprovals returns the approvals that have not expired, oldest first.
func (s *Store) ListApprovals() []Approval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteExpiredApprovalsLocked()
	approvals := slices.SortedFunc(maps.Values(s.approvals), func(left, right Approval) int {
		return cmp.Or(left.ExpiresAt.Compare(right.ExpiresAt), slices.Compare(left.ID[:], right.ID[:]))
	})
	for index, approval := range approvals {
		approvals[index] = s.withdrawRevokedDecision(approval)
	}
	return approvals
}

// ListPaymentApprovals returns the approvals of the operations with key. Each token and each content has its own.
func (s *Store) ListPaymentApprovals(key protocol.OperationKey) (approvals []Approval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range s.approvalIDsByPayment[key] {
		if approval, err := s.findApprovalLocked(id); err == nil {
			approvals = append(approvals, approval)
		}
	}
	return approvals
}

// ListRelevantApprovals is ListApprovals without the undecided ones whose ID has a permanent outcome, which no decision can change.
func (s *Store) ListRelevantApprovals(hasOutcome func(protocol.OperationKey) bool) []Approval {
	return slices.DeleteFunc(s.ListApprovals(), func(approval Approval) bool {
		return approval.Decision == Waiting && hasOutcome(approval.decodePaymentKey())
	})
}

// CountWaitingApprovals returns the number of ListRelevantApprovals without a decision.
func (s *Store) CountWaitingApprovals(hasOutcome func(protocol.OperationKey) bool) int {
	return len(slices.DeleteFunc(s.ListRelevantApprovals(hasOutcome), func(approval Approval) bool { return approval.Decision != Waiting }))
}

// DecideApproval durably sets the status of an approval, as in client.ApprovalRequest.
func (s *Store) DecideApproval(approver *Token, id protocol.Hash, status string) (Approval, error) {
	index := slices.Index(decisionNames, status)
	if index <= int(Waiting) {
		return Approval{}, newFieldError("status", "%.30q is not %s or %s", status, Approved, Declined)
	}
	approval, err := s.setDecision(approver, id, Decision(index))
	if err != nil {
		return Approval{}, err
	}
	return approval, s.syncFiles()
}

func (s *Store) setDecision(approver *Token, id protocol.Hash, decision Decision) (Approval, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	approval, err := s.findApprovalLocked(id)
	switch {
	case err != nil:
		return approval, err
	case decision == Approved && approval.RequestedBy == approver.GetName():
		return approval, fmt.Errorf("%w: token %q cannot approve its own payment", ErrForbidden, approver.GetName())
	case decision < approval.Decision:
		return approval, newDeclinedError(approval)
	}
	approval.Decision, approval.DecidedBy, approval.ApproverHash = decision, approver.GetName(), protocol.Hash{}
	if decision == Approved && !approver.isRoot {
		approval.ApproverHash = approver.Hash
	}
	s.mergeApprovalLocked(approval)
	return s.approvals[id], nil
}
