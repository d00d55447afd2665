package administration

import (
	"context"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// maxCancellationCount bounds the cancellations of one batch.
const maxCancellationCount = 500

// CanCancel reports whether the administration key of member has authority for cancellations.
func (s *State) CanCancel(member protocol.MemberIndex) bool {
	return s.Current.IsVersion5() && s.Current.GetMemberKeys(member).Payment == protocol.PublicKey{}
}

// CancelPendingOperations gives an outcome to each operation of member that node lists as pending, and returns their number.
// key is the member's administration key. It requires CanCancel.
func (s *State) CancelPendingOperations(ctx context.Context, node *client.Client, key protocol.Signer, member protocol.MemberIndex) (count int, _ error) {
	ids, err := listPendingIDs(ctx, node, s.Current.Members[member].Name)
	if err != nil {
		return 0, err
	}
	var batches []client.SignedBatch
	for chunk := range slices.Chunk(ids, maxCancellationCount) {
		var cancellations []protocol.Operation
		for _, id := range chunk {
			cancellations = append(cancellations, *protocol.NewCancellation(protocol.OperationKey{Member: member, ID: id}, s.Checkpoint.Time.UnixMilli()+s.MaxLifetimeMs))
		}
		batch, err := s.requestSignedBatch(ctx, key, cancellations)
		if err != nil {
			return 0, err
		}
		batches = append(batches, batch)
	}
	for _, shouldWait := range []bool{false, true} { // Every batch is stored before the wait for the first.
		for batchIndex, batch := range batches {
			results, err := node.SubmitBatch(ctx, batch, client.Options{Wait: shouldWait, OmitMemos: true})
			if err != nil {
				return 0, err
			}
			if index := slices.IndexFunc(results, func(result client.Result) bool { return result.Error != nil }); index >= 0 {
				return 0, fmt.Errorf("id %s: %w", ids[batchIndex*maxCancellationCount+index], results[index].Error)
			}
		}
	}
	return len(ids), nil
}

func listPendingIDs(ctx context.Context, node *client.Client, debtor string) (ids []protocol.OperationID, _ error) {
	for _, kind := range protocol.ListPaymentKeyKinds() {
		query := client.TransferQuery{Status: client.StatusPending, Type: kind.String(), OmitMemos: true}
		for isFirstPage := true; isFirstPage || query.Cursor != ""; isFirstPage = false {
			page, err := node.ListTransfers(ctx, query)
			if err != nil {
				return nil, err
			}
			for _, operation := range page.Transfers {
				if id, err := uuid.Parse(operation.ID); err != nil {
					return nil, fmt.Errorf("pending id %q: %w", operation.ID, err)
				} else if operation.Debtor == debtor {
					ids = append(ids, id)
				}
			}
			query.Cursor = page.NextCursor
		}
	}
	return ids, nil
}
