package paymentfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// A payment with a stated ID leaves no trace of its file's reference, so without that ID it looks new. Only a pacs.008
// transaction can be found by its content. See journal/bug-ids-removed-pays-twice.md.

// A member can repeat its EndToEndIds in each file, so a search cannot read every result. It reads one for each transaction
// of the message with that EndToEndId, and a margin. Only the first deepSearchCount searches have the large one.
const (
	deepSearchCount     = 128
	deepSearchMargin    = 127
	shallowSearchMargin = 3
	maxSearchPageSize   = 128
)

// PendingFilter reports whether a search needs the pending transfer with id, whose memo has the given ComputeContentKey.
type PendingFilter func(id, contentKey string) bool

// FilteringNode is a Node whose search does not fail for the number of pending transfers.
type FilteringNode interface {
	// SearchFilteredTransfers is SearchTransfers, but may omit the pending transfers that filter rejects, and all but 100 of the others.
	SearchFilteredTransfers(ctx context.Context, query client.SearchQuery, filter PendingFilter) (client.SearchPage, error)
}

// ComputeContentKey identifies the transaction in memo without its UETR. It returns "" if that is known to have had none.
func ComputeContentKey(memo string) string {
	payment, err := iso20022.DecodeMemo(memo)
	if err != nil {
		identity, _ := iso20022.DecodeFormat1Identity(memo)
		return identity
	} else if payment.GroupHeader == nil || !removeUETR(payment) {
		return ""
	}
	return hashContent(payment)
}

func hashContent(payment *iso20022.Payment) string {
	digest := sha256.Sum256(payment.EncodeContent())
	return string(digest[:])
}

// checkRemovedUETRs fails if a new or retried transaction without a UETR was sent with one.
func (f *File) checkRemovedUETRs(ctx context.Context, node Node, history []attempts) error {
	if f.Message == nil || f.options.AllowsSimilarReference {
		return nil
	}
	var endToEndIDs []string
	indexesByID := map[string][]int{}
	for _, index := range f.listDerivedIndexes() {
		id := strings.TrimSpace(f.Message.Transactions[index].EndToEndID)
		// A retry sends the transaction as it is now written, and a removed UETR moves it to the ordinal of another one.
		maySend := history[index].last == nil || (f.options.RetriesRejected && isUnpaid(history[index].last))
		if !maySend || f.Payments[index].Transfer.Memo == "" || id == "" || strings.EqualFold(id, iso20022.NotProvided) {
			continue
		}
		if indexesByID[id] == nil {
			endToEndIDs = append(endToEndIDs, id)
		}
		indexesByID[id] = append(indexesByID[id], index)
	}
	isStatedID, transactionCountsByID := map[string]bool{}, map[string]int{}
	for index := range f.Payments {
		isStatedID[f.Payments[index].Transfer.ID] = true
		transactionCountsByID[strings.TrimSpace(f.Message.Transactions[index].EndToEndID)]++
	}
	checkID := func(ctx context.Context, offset int) error {
		id, margin := endToEndIDs[offset], shallowSearchMargin
		if offset < deepSearchCount {
			margin = deepSearchMargin
		}
		return f.searchWithoutUETRs(ctx, node, id, transactionCountsByID[id]+margin, indexesByID[id], isStatedID)
	}
	// The first search runs alone, so that the node logs only one denial for a token without the scope read_memos.
	err := lookUpRange(ctx, 0, min(len(endToEndIDs), 1), checkID)
	if err == nil {
		err = lookUpRange(ctx, 1, len(endToEndIDs), checkID)
	}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && !problem.IsRetryable {
		return nil // A file needs neither that scope nor a node that has the search.
	}
	return err
}

// searchWithoutUETRs fails if a payment at indexes, which all have endToEndID, was sent with a UETR. A message that also
// states that UETR has both payments.
func (f *File) searchWithoutUETRs(ctx context.Context, node Node, endToEndID string, resultCount int, indexes []int, isStatedID map[string]bool) error {
	getIndexesByKey := sync.OnceValue(func() map[string][]int { return f.groupByContentKey(indexes) })
	isCandidate := func(id, contentKey string) bool {
		return contentKey != "" && !isStatedID[id] && len(getIndexesByKey()[contentKey]) > 0
	}
	return f.visitSearchResults(ctx, node, endToEndID, resultCount, isCandidate, func(operation *client.Operation) error {
		if operation.Debtor != f.network.Member || operation.Type != protocol.KindTransfer.String() || isUnpaid(operation) {
			return nil
		}
		contentKey := ComputeContentKey(operation.Memo)
		if !isCandidate(operation.ID, contentKey) {
			return nil
		}
		if index, isFound := f.findRepeatedPayment(operation, getIndexesByKey()[contentKey]); isFound {
			return fmt.Errorf("%s has no UETR, but an otherwise equal transaction was sent as %s. If it is that payment, restore the UETR. "+
				"If it is a new payment, give it a new UETR, or add --allow-similar-reference", f.formatLabel(f.Payments[index].Number), operation.ID)
		}
		return nil
	})
}

// visitSearchResults calls visit with at least the latest resultCount results for endToEndID. Only those on the ledger count,
// except the member's unpaid attempts, so that neither pending transfers nor retries hide a payment.
func (f *File) visitSearchResults(ctx context.Context, node Node, endToEndID string, resultCount int, filter PendingFilter, visit func(*client.Operation) error) (err error) {
	query := client.SearchQuery{Reference: endToEndID, Limit: min(resultCount, maxSearchPageSize)}
	for {
		var page client.SearchPage
		if filteringNode, canFilter := node.(FilteringNode); canFilter {
			page, err = filteringNode.SearchFilteredTransfers(ctx, query, filter)
		} else {
			page, err = node.SearchTransfers(ctx, query)
		}
		if client.IsAbsent(err) || client.HasCode(err, client.CodeHistoryPruned) {
			return nil // A gap hides the older results.
		} else if err != nil {
			return fmt.Errorf("the search for earlier payments failed: %w", err)
		}
		for offset := range page.Transfers {
			operation := &page.Transfers[offset]
			if err := visit(operation); err != nil {
				return err
			}
			if operation.Debtor != f.network.Member || operation.Status == client.StatusFinal || operation.Status == client.StatusReserved {
				resultCount--
			}
		}
		if resultCount <= 0 || page.NextCursor == "" {
			return nil
		}
		query.Cursor, query.Limit = page.NextCursor, min(4*query.Limit, maxSearchPageSize)
	}
}

// groupByContentKey returns indexes by the ComputeContentKey that each payment would have with a UETR, in either memo format.
func (f *File) groupByContentKey(indexes []int) map[string][]int {
	indexesByKey := map[string][]int{}
	for _, index := range indexes {
		payment, err := iso20022.DecodeMemo(f.Payments[index].Transfer.Memo)
		if err != nil || payment.GroupHeader == nil {
			continue
		}
		removeUETR(payment) // It may have an empty element.
		for _, key := range []string{hashContent(payment), payment.EncodeFormat1Identity()} {
			indexesByKey[key] = append(indexesByKey[key], index)
		}
	}
	return indexesByKey
}

// findRepeatedPayment returns the one of indexes, which have the content key of operation, that would pay operation again.
func (f *File) findRepeatedPayment(operation *client.Operation, indexes []int) (index int, isFound bool) {
	if earlier, err := iso20022.DecodeMemo(operation.Memo); err == nil {
		return indexes[0], f.isRecent(operation) || earlier.GroupHeader.GetValue("MsgId") == strings.TrimSpace(f.Message.ID)
	}
	// A memo of format 1 lacks the creditor, the amount and the UETR. If it is of this very file, no UETR was removed.
	_, fileHash := iso20022.DecodeFormat1Identity(operation.Memo)
	if fileHash == f.messageHash || f.options.NotSentBefore.After(cmp.Or(operation.Time, operation.ExpiresAt)) {
		return 0, false
	}
	for _, index := range indexes {
		if transfer := &f.Payments[index].Transfer; transfer.Creditor == operation.Creditor && transfer.Amount == operation.Amount && transfer.Currency == operation.Currency {
			return index, true
		}
	}
	return 0, false
}

// removeUETR deletes PmtId/UETR from payment, and reports whether it had a value.
func removeUETR(payment *iso20022.Payment) bool {
	hasUETR := payment.Transaction.GetValue("PmtId/UETR") != ""
	if identifiers := payment.Transaction.FindChild("PmtId"); identifiers != nil {
		identifiers.Children = slices.DeleteFunc(identifiers.Children, func(child *iso20022.Element) bool { return child.Name == "UETR" })
	}
	return hasUETR
}
