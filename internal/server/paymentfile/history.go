package paymentfile

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

const (
	// idDomain and the derivation never change: a new ID for an old payment would pay it again.
	idDomain          = "lindqvist payment file 1"
	lookupConcurrency = 16
)

// series is the payments that draw on one sequence of IDs: one payment with a stated ID, or all
// that share an identity. An identity omits the memo and the debit account. Correcting either
// therefore finds the earlier payment, and the public ID reveals nothing about the private memo.
type series struct {
	statedID       string
	identityHash   protocol.Hash
	paymentIndexes []int
	// operations holds what the node knows under each of the first IDs, or nil for an unused ID.
	operations []*client.Operation
}

func hashFields(fields ...string) protocol.Hash {
	return sha256.Sum256(codec.AppendList(nil, fields, func(field string, buffer []byte) []byte { return codec.AppendBytes(buffer, []byte(field)) }))
}

// getID returns the ID with the given index. A derived one has the form of a UETR.
func (s *series) getID(index int) string {
	if s.statedID != "" {
		return s.statedID
	}
	const uetrVersion = 4
	return uuid.NewHash(sha256.New(), uuid.Nil, codec.AppendUint(s.identityHash.AppendTo(nil), index), uetrVersion).String()
}

func (s *series) hasAttempt() bool {
	return slices.ContainsFunc(s.operations, func(operation *client.Operation) bool { return operation != nil })
}

// groupPayments returns the series in order of their first payments.
func (f *File) groupPayments() []*series {
	var allSeries []*series
	seriesByHash := map[protocol.Hash]*series{}
	for index := range f.Payments {
		payment, transfer := &f.Payments[index], &f.Payments[index].Transfer
		if payment.SkipDetail != "" {
			continue
		}
		hash := hashFields(append([]string{idDomain, f.options.Reference, transfer.ID, transfer.Creditor, transfer.Amount, transfer.Currency}, payment.identity...)...)
		if seriesByHash[hash] == nil {
			seriesByHash[hash] = &series{statedID: transfer.ID, identityHash: hash}
			allSeries = append(allSeries, seriesByHash[hash])
		}
		seriesByHash[hash].paymentIndexes = append(seriesByHash[hash].paymentIndexes, index)
	}
	return allSeries
}

// countMissingLookups returns how many more IDs to look up. A series is complete once it has an
// unused ID for each payment. The count grows geometrically, so a long history takes few rounds.
func (s *series) countMissingLookups() int {
	if s.statedID != "" {
		return 1 - len(s.operations)
	}
	missingCount := len(s.paymentIndexes)
	for _, operation := range s.operations {
		if operation == nil {
			missingCount--
		}
	}
	if missingCount <= 0 {
		return 0
	}
	return max(missingCount, len(s.operations)-len(s.paymentIndexes))
}

// isCovered reports whether each payment of current has its own attempt that has not failed. More
// lookups could then change nothing, which halves those of a plain rerun.
func (f *File) isCovered(current *series) bool {
	attemptCounts := map[content]int{}
	for _, operation := range current.operations {
		if operation != nil && rankAttempt(operation) == 0 {
			attemptCounts[f.getAttemptContent(operation)]++
		}
	}
	for _, index := range current.paymentIndexes {
		key := f.getPaymentContent(index)
		if attemptCounts[key]--; attemptCounts[key] < 0 {
			return false
		}
	}
	return true
}

// loadHistory fills in the operations of every series.
func (f *File) loadHistory(ctx context.Context, node *client.Client, allSeries []*series) error {
	for incomplete := slices.Clone(allSeries); len(incomplete) > 0; {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(lookupConcurrency)
		for _, current := range incomplete {
			firstIndex := len(current.operations)
			current.operations = append(current.operations, make([]*client.Operation, current.countMissingLookups())...)
			for index := firstIndex; index < len(current.operations); index++ {
				group.Go(func() error { return f.loadOperation(ctx, node, current, index) })
			}
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("nothing was sent, because the search for earlier payments failed: %w", err)
		}
		incomplete = slices.DeleteFunc(incomplete, func(candidate *series) bool { return candidate.countMissingLookups() == 0 || f.isCovered(candidate) })
	}
	return nil
}

func (f *File) loadOperation(ctx context.Context, node *client.Client, current *series, index int) error {
	operation, err := node.GetTransfer(ctx, f.network.Member, current.getID(index), client.Options{})
	if !client.IsAbsent(err) {
		current.operations[index] = &operation
		return err
	}
	// Beyond the duplicate window, only this lookup keeps a payment from being made twice.
	if problem, _ := errors.AsType[*client.Problem](err); problem.AvailableFrom != nil && f.options.NotSentBefore.Before(problem.AvailableFrom.Time) {
		return fmt.Errorf("the node knows the member's IDs only from %[1]s on. If none of these payments was sent before then, add --not-sent-before %[1]s",
			problem.AvailableFrom.Time.Format(time.RFC3339Nano))
	}
	return nil
}
