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
	for chunk := range slices.Chunk(ids, maxCancellationCount) {
		var cancellations []protocol.Operation
		for _, id := range chunk {
			cancellations = append(cancellations, *protocol.NewCancellation(protocol.OperationKey{Member: member, ID: id}, s.Checkpoint.Time.UnixMilli()+s.MaxLifetimeMs))
		}
		batch, err := s.requestSignedBatch(ctx, key, cancellations)
		if err != nil {
			return count, err
		}
		results, err := node.SubmitBatch(ctx, batch, client.Options{Wait: true, OmitMemos: true})
		if err != nil {
			return count, err
		}
		for index, result := range results {
			if result.Error != nil {
				return count, fmt.Errorf("id %s: %w", chunk[index], result.Error)
			}
			count++
		}
	}
	return count, nil
}

func listPendingIDs(ctx context.Context, node *client.Client, debtor string) (ids []protocol.OperationID, _ error) {
	for _, operationType := range []string{"", "exchange", "return", "recall", "recall_refusal"} {
		query := client.TransferQuery{Status: client.StatusPending, Type: operationType, OmitMemos: true}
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
