package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

// A retry and an appended payment, or retries in two segments, share no ID. So two nodes of a member could each send
// one payment under another ordinal. At a member with a secondary node, such a run first puts a revision on the ledger:
// a rejected transfer like a tombstone, under the next ID of ordinal 0, whose label has the digest of the whole file.
// A run with another file then either reads that revision or gets an ID conflict.
// See journal/bug-deleted-rejected-row-pays-twice.md.

const (
	revisionOrdinal     = 0
	revisionAccount     = tombstoneAccountPrefix + "revision"
	revisionLabelFormat = "revision %d %t %s"
)

// revision describes the file of a run that retried, continued or appended payments without an ID.
type revision struct {
	entry        *client.Operation
	paymentCount int
	hasRetries   bool
	digest       string
}

// loadRevision sets revisions and nextRevisionID. It must precede the look-ups of the payments, so that they are at least as recent.
func (f *File) loadRevision(ctx context.Context, node Node) error {
	if f.getHandoffMargin() == 0 {
		return nil // The member has no secondary node.
	}
	for number := 0; ; number++ {
		f.nextRevisionID = f.deriveID(revisionOrdinal, number)
		entry, err := f.findOperation(ctx, node, f.nextRevisionID)
		if entry == nil || !entry.Status.IsTerminal() {
			return err
		}
		parsed := revision{entry: entry}
		_, err = fmt.Sscanf(entry.Label, revisionLabelFormat, &parsed.paymentCount, &parsed.hasRetries, &parsed.digest)
		if err == nil && parsed.paymentCount > 0 && entry.Status != client.StatusExpired {
			f.revisions = append(f.revisions, parsed)
		}
	}
}

// mayHaveUnknownAttempt reports whether the run of r can have sent an attempt after last, which may be nil.
func (r *revision) mayHaveUnknownAttempt(last *client.Operation) bool {
	if !r.hasRetries || !isUnpaid(last) {
		return last == nil
	}
	position := *cmp.Or(last.DecisionPosition, new(getFinalPosition(last)))
	return position < getFinalPosition(r.entry) || position == math.MaxUint64
}

// planRevision sets needsRevision. It fails if the file differs from any revision while attempts of that may be in transit.
func (p *Plan) planRevision(ctx context.Context) (err error) {
	if p.file.nextRevisionID == "" {
		return nil
	}
	indexes, continuesLast := p.file.listDerivedIndexes(), false
	if p.needsRevision = p.findRevisedIndexes(indexes); len(p.needsRevision) == 0 {
		return nil
	}
	for _, earlier := range p.file.revisions {
		if continuesLast, err = p.checkRevision(ctx, earlier, indexes); err != nil {
			return err
		}
	}
	if continuesLast {
		p.needsRevision = nil
	}
	return nil
}

// checkRevision fails if the payments at indexes differ from earlier while attempts of that may be in transit.
// It reports whether earlier covers every request in needsRevision.
func (p *Plan) checkRevision(ctx context.Context, earlier revision, indexes []int) (isContinued bool, _ error) {
	network := p.file.network
	endTime := earlier.entry.Time.Add(time.Duration(network.MaxLifetimeMs) * time.Millisecond)
	mayBeInTransit := func(index int) bool {
		return p.file.Payments[index].ordinal <= earlier.paymentCount && earlier.mayHaveUnknownAttempt(p.history[index].last)
	}
	if network.Reference.Time.After(endTime) || (earlier.paymentCount <= len(indexes) && !slices.ContainsFunc(indexes, mayBeInTransit)) {
		return false, nil
	}
	digest, err := p.computeRevisionDigest(ctx, indexes[:min(earlier.paymentCount, len(indexes))])
	if err != nil {
		return false, err
	} else if digest != earlier.digest && !p.file.options.AssumesUnchanged {
		return false, fmt.Errorf("--reference %q belongs to an unfinished file with other payments, which may still be in transit until %s. "+
			"If rows were only corrected, and none was moved or deleted, add --assume-unchanged. %s", p.file.statedReference, endTime.UTC().Format(time.RFC3339), changedFileAdvice)
	}
	defaultExpiry := network.Reference.Time.Add(time.Duration(network.DefaultLifetimeMs) * time.Millisecond)
	isUncovered := func(index int) bool {
		return p.needsRevision[index] && (!mayBeInTransit(index) || cmp.Or(p.requests[index].ExpiresAt, defaultExpiry).After(endTime))
	}
	return digest == earlier.digest && !slices.ContainsFunc(indexes, isUncovered), nil
}

// findRevisedIndexes returns the set of all unsent payments if any has an unpaid attempt, and otherwise of those outside the labeled
// segments unless every payment before the new segment is final. indexes has all payments without an ID.
func (p *Plan) findRevisedIndexes(indexes []int) map[int]bool {
	labeledCount := len(slices.Concat(p.file.segments...))
	mayBeRetried := slices.ContainsFunc(indexes[:len(indexes)-len(p.file.newSegment)], func(index int) bool { return p.Results[index].Status != client.StatusFinal })
	hasUnpaidAttempt := slices.ContainsFunc(indexes, func(index int) bool { return isUnpaid(p.history[index].last) })
	isRevised := map[int]bool{}
	for offset, index := range indexes {
		if p.Results[index].Status == StatusUnsent && (hasUnpaidAttempt || (offset >= labeledCount && mayBeRetried)) {
			isRevised[index] = true
		}
	}
	return isRevised
}

// computeRevisionDigest covers every field of the payments at indexes but their expiry. The node keys it if one has a memo.
func (p *Plan) computeRevisionDigest(ctx context.Context, indexes []int) (digest string, err error) {
	hasher, hasMemo := sha256.New(), false
	hasher.Write([]byte(p.file.deriveID(revisionOrdinal, 0))) // Equal files under two references have different digests.
	for _, index := range indexes {
		content, err := p.file.encodePrivateFields(index)
		if err != nil {
			return "", err
		}
		hasher.Write(codec.AppendBytes([]byte(p.file.formatPublicFields(index)), content))
		hasMemo = hasMemo || len(content) > 0
	}
	if digest = hex.EncodeToString(hasher.Sum(nil)); hasMemo {
		digest, err = p.node.ComputeKeyedDigest(ctx, digest)
	}
	return fmt.Sprintf("%.24s", digest), err
}

// submitRevision returns once the file's revision is on the ledger, if a payment at chunkIndexes needs it.
func (p *Plan) submitRevision(ctx context.Context, chunkIndexes []int) error {
	if !slices.ContainsFunc(chunkIndexes, func(index int) bool { return p.needsRevision[index] }) {
		return nil
	}
	indexes, currency := p.file.listDerivedIndexes(), p.file.findCurrency(p.requests[chunkIndexes[0]].Currency)
	hasRetries := slices.ContainsFunc(indexes, func(index int) bool { return p.needsRevision[index] && p.history[index].last != nil })
	digest, err := p.computeRevisionDigest(ctx, indexes)
	if err != nil {
		return err
	}
	responses, err := p.node.SubmitTransfers(ctx, []client.TransferRequest{{
		ID: p.file.nextRevisionID, DebitAccount: revisionAccount, Creditor: p.file.network.Member, CreditAccount: revisionAccount,
		Amount: protocol.FormatAmount(1, currency.Exponent), Currency: currency.Code, Label: fmt.Sprintf(revisionLabelFormat, len(indexes), hasRetries, digest),
	}}, client.Options{Wait: true, OmitMemos: true})
	switch {
	case err != nil:
	case responses[0].Error != nil && responses[0].Error.Code == client.CodeIDConflict:
		err = newRepeatProblem("a concurrent run has sent another revision as %s", p.file.nextRevisionID)
	case responses[0].Error != nil:
		err = responses[0].Error
	case responses[0].Status != client.StatusRejected && responses[0].Status != client.StatusFinal:
		err = newRepeatProblem("revision %s is %s", p.file.nextRevisionID, responses[0].Status)
	default:
		p.needsRevision = nil
		return nil
	}
	return fmt.Errorf("the remaining payments are sent only once the file's revision is on the ledger: %w", err)
}
