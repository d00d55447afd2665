package paymentfile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// A payment with a stated ID leaves no trace of its file's reference, so without that ID it looks new. Only a pacs.008
// transaction can be found by its content. See journal/bug-ids-removed-pays-twice.md.

// maxSearchedIDCount bounds the EndToEndIds for which one run searches.
const maxSearchedIDCount = 128

// checkRemovedUETRs fails if a new transaction without a UETR was sent with one.
func (f *File) checkRemovedUETRs(ctx context.Context, node Node, history []attempts) error {
	if f.Message == nil || f.options.AllowsSimilarReference {
		return nil
	}
	var endToEndIDs []string
	indexesByID := map[string][]int{}
	for _, index := range f.listDerivedIndexes() {
		id := strings.TrimSpace(f.Message.Transactions[index].EndToEndID)
		if history[index].last != nil || f.Payments[index].Transfer.Memo == "" || id == "" || strings.EqualFold(id, iso20022.NotProvided) {
			continue
		}
		if indexesByID[id] == nil {
			endToEndIDs = append(endToEndIDs, id)
		}
		indexesByID[id] = append(indexesByID[id], index)
	}
	checkID := func(ctx context.Context, offset int) error {
		page, err := node.SearchTransfers(ctx, client.SearchQuery{Reference: endToEndIDs[offset], Debtor: f.network.Member, Limit: maxSearchedIDCount})
		if client.IsAbsent(err) {
			return nil // A gap hides the older results.
		} else if err != nil {
			return fmt.Errorf("the search for earlier payments failed: %w", err)
		}
		return f.compareWithoutUETRs(page.Transfers, indexesByID[endToEndIDs[offset]])
	}
	// The first search runs alone, so that the node logs only one denial for a token without the scope read_memos.
	err := lookUpRange(ctx, 0, min(len(endToEndIDs), 1), checkID)
	if err == nil {
		err = lookUpRange(ctx, 1, min(len(endToEndIDs), maxSearchedIDCount), checkID)
	}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && !problem.IsRetryable {
		return nil // A file needs neither that scope nor a node that has the search.
	}
	return err
}

// compareWithoutUETRs fails if a payment at indexes equals one of operations except for the UETR of that operation,
// which is recent or has the same MsgId.
func (f *File) compareWithoutUETRs(operations []client.Operation, indexes []int) error {
	operationsByContent := map[string]*client.Operation{}
	for offset := range operations {
		operation := &operations[offset]
		earlier, err := iso20022.DecodeMemo(operation.Memo)
		if err != nil || earlier.GroupHeader == nil || operation.Type != protocol.KindTransfer.String() || isUnpaid(operation) || !removeUETR(earlier) {
			continue
		}
		if f.isRecent(operation) || earlier.GroupHeader.GetValue("MsgId") == strings.TrimSpace(f.Message.ID) {
			operationsByContent[string(earlier.EncodeContent())] = operation
		}
	}
	if len(operationsByContent) == 0 {
		return nil
	}
	for _, index := range indexes {
		payment, err := iso20022.DecodeMemo(f.Payments[index].Transfer.Memo)
		if err != nil || payment.GroupHeader == nil {
			continue
		}
		removeUETR(payment) // It may have an empty element.
		// A message that also states the UETR has both payments.
		if operation := operationsByContent[string(payment.EncodeContent())]; operation != nil && !f.hasStatedID(operation.ID) {
			return fmt.Errorf("%s has no UETR, but an otherwise equal transaction was sent as %s. If it is that payment, restore the UETR. "+
				"If it is a new payment, give it a new UETR, or add --allow-similar-reference", f.formatLabel(f.Payments[index].Number), operation.ID)
		}
	}
	return nil
}

func (f *File) hasStatedID(id string) bool {
	return slices.ContainsFunc(f.Payments, func(payment Payment) bool { return payment.Transfer.ID == id })
}

// removeUETR deletes PmtId/UETR from payment, and reports whether it had a value.
func removeUETR(payment *iso20022.Payment) bool {
	hasUETR := payment.Transaction.GetValue("PmtId/UETR") != ""
	if identifiers := payment.Transaction.FindChild("PmtId"); identifiers != nil {
		identifiers.Children = slices.DeleteFunc(identifiers.Children, func(child *iso20022.Element) bool { return child.Name == "UETR" })
	}
	return hasUETR
}
