package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/duplicatecheck"
	"github.com/lindqvist-cooperative/ledger/internal/storage/predecessorids"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

// PaymentsExport describes a member's payments file.
type PaymentsExport struct {
	Path                string `json:"path"`
	TransferCount       int    `json:"transfer_count"`
	UnreadableMemoCount int    `json:"unreadable_memo_count"`
}

// paymentsExporter looks transfers up by ID, because a node that has restarted in a stall serves no listing.
type paymentsExporter struct {
	node   *client.Client
	member string
	writer predecessorids.PaymentsWriter
	result PaymentsExport
}

// ExportPayments adds the payments file of the member of node to closingDirectory, which was written from export.
// The export lists the member's transfers, and node supplies their memos.
func ExportPayments(ctx context.Context, node *client.Client, export *io.SectionReader, closingDirectory string) (*PaymentsExport, error) {
	closing, err := ceremony.ReadClosing(closingDirectory)
	if err != nil {
		return nil, err
	}
	status, err := node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	memberIndex := slices.IndexFunc(closing.Members, func(member *protocol.Member) bool { return member.Name == status.Member })
	if memberIndex < 0 {
		return nil, fmt.Errorf("the node's member %q is not in %s", status.Member, ceremony.ClosingFileName)
	}
	closed, exporter := closing.Predecessors[len(closing.Predecessors)-1], &paymentsExporter{node: node, member: status.Member}
	if err := exporter.addExport(ctx, export, closed, protocol.MemberIndex(memberIndex)); err != nil {
		return nil, err
	}
	exporter.result.Path, err = exporter.writer.WriteFile(filepath.Join(closingDirectory, predecessorids.DirectoryName), closed, status.Member)
	return &exporter.result, err
}

func (e *paymentsExporter) addExport(ctx context.Context, export *io.SectionReader, closed protocol.ClosedLedger, self protocol.MemberIndex) error {
	reader, err := newFrameReader(export, closed.GenesisHash)
	if err != nil {
		return err
	}
	isIrrelevant := func(entry ledger.Entry) bool {
		// A marker or a cancellation stands for an attempt, whose content only the node may have.
		kind := entry.Operation.Kind
		return entry.Operation.Member != self || (kind != protocol.KindTransfer && kind != protocol.KindExpiryMarker && kind != protocol.KindCancellation)
	}
	for {
		current, err := reader.readFrame()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for entries := range slices.Chunk(slices.DeleteFunc(current.entries, isIrrelevant), client.MaxIDListLength) {
			if err := e.addTransfers(ctx, entries); err != nil {
				return err
			}
		}
	}
	if reader.entryCount != closed.LedgerSize {
		return fmt.Errorf("the export has %d entries, expected the closing's %d", reader.entryCount, closed.LedgerSize)
	}
	return nil
}

// addTransfers also adds the unpaid ones among entries that the node describes, since their retries may have paid.
func (e *paymentsExporter) addTransfers(ctx context.Context, entries []ledger.Entry) error {
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = getConsumedKey(entry.Operation).ID.String()
	}
	known, err := e.node.LookUpKnownIDs(ctx, ids)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		var transfer client.Operation
		if knownIndex := slices.IndexFunc(known.Operations, func(operation client.Operation) bool { return operation.ID == ids[index] }); knownIndex >= 0 {
			transfer = known.Operations[knownIndex]
		} else if entry.Outcome.IsRejection() || entry.Operation.Kind != protocol.KindTransfer {
			continue
		} else if transfer, err = e.node.GetTransfer(ctx, e.member, ids[index], client.Options{}); err != nil {
			return fmt.Errorf("look up the transfer %s at position %d: %w", ids[index], entry.Position, err)
		}
		if transfer.Type != protocol.KindTransfer.String() {
			continue
		} else if isPaid := entry.Operation.Kind == protocol.KindTransfer && entry.Outcome == protocol.OutcomeApplied; isPaid && transfer.Status != client.StatusFinal {
			return fmt.Errorf("transfer %s is paid at position %d, but the node reports it as %s: wait until the node has the closing's entries", ids[index], entry.Position, transfer.Status)
		} else if transfer.MemoDigest != "" {
			return fmt.Errorf("the token lacks the scope %q", client.ScopeReadMemos)
		}
		if e.result.TransferCount++; transfer.IsMemoUnreadable {
			e.result.UnreadableMemoCount++
		}
		for _, key := range duplicatecheck.ListPredecessorKeys(&transfer) {
			e.writer.AddKey(key, entry.Position)
		}
	}
	return nil
}
