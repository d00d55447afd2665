package node

import (
	"context"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/catchup"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/archive"
	"github.com/lindqvist-cooperative/ledger/internal/recovery/fairqueue"
	"github.com/lindqvist-cooperative/ledger/internal/replica"
	"github.com/lindqvist-cooperative/ledger/internal/storage/blockstore"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// peerRequest is a catch-up request that waits for the server.
type peerRequest struct {
	from    protocol.MemberIndex
	message protocol.Message
}

// requestQueues keeps the pulls for which a vote may wait apart from reads of history, which take megabytes from disk.
type requestQueues struct{ live, history *fairqueue.Queue[peerRequest] }

func newRequestQueues() requestQueues {
	return requestQueues{fairqueue.New[peerRequest](requestQueueLength), fairqueue.New[peerRequest](requestQueueLength)}
}

func (q requestQueues) selectQueue(request protocol.Message) *fairqueue.Queue[peerRequest] {
	if _, isHistory := request.(*catchup.HistoryRequest); isHistory || replica.IsBulk(request) {
		return q.history
	}
	return q.live
}

// A holder could otherwise vote for the filtered blocks of an earlier run.
var _ replica.FilteredBlockStore = (*blockstore.Store)(nil)

// storedHistory is the catchup.Source over a node's stores.
type storedHistory struct {
	*blockstore.Store
	state *statestore.Store
}

func (h storedHistory) GetChainRange() (firstHeight, lastHeight uint64) {
	return h.state.GetCoverage().BaseHeight + 1, h.state.GetHead().Height
}

func (h storedHistory) ReadChainLink(height uint64) (catchup.ChainLink, error) {
	record, err := h.state.ReadChainRecord(height)
	return catchup.ChainLink{Slot: record.Checkpoint.Slot, Blocks: record.Blocks, Certificate: record.Certificate}, err
}

// archivedHistory is the catchup.OperationFinder over a node's stores.
type archivedHistory struct {
	storedHistory
	archive *archive.Store
}

var _ catchup.OperationFinder = archivedHistory{}

func (h archivedHistory) FindOperation(key protocol.OperationKey) *protocol.Operation {
	entry, isFound, err := h.state.FindEntry(key)
	if !isFound || err != nil {
		return nil
	}
	entries, err := h.archive.ReadEntries(entry.Position, entry.Position+1)
	if err != nil {
		return nil
	}
	return entries[0].Operation
}

func (n *node) runLiveServer(ctx context.Context) error { return n.runServer(ctx, n.requests.live) }

func (n *node) runHistoryServer(ctx context.Context) error {
	return n.runServer(ctx, n.requests.history)
}

// runServer responds to peers' requests from disk, on its own goroutine so that votes never wait for it.
func (n *node) runServer(ctx context.Context, requests *fairqueue.Queue[peerRequest]) error {
	server := catchup.NewServer(archivedHistory{storedHistory{n.blocks, n.state}, n.archive.Store})
	return requests.ServeRequests(ctx, func(request peerRequest) error {
		if !n.isPermitted(request) {
			n.countDrop("removed_member")
			return nil
		}
		server.Conditions = n.replica.Load().GetServingConditions()
		refusedCount := server.RefusedCount
		responses, err := n.buildResponses(server, request)
		if err != nil {
			return err
		}
		n.metrics.droppedMessages.WithLabelValues("serving_limit").Add(float64(server.RefusedCount - refusedCount))
		for _, response := range responses {
			n.sendEnvelope(protocol.NewEnvelope(request.from, response))
		}
		return nil
	})
}

// buildResponses sends no history if the first part of the requested range is pruned.
func (n *node) buildResponses(server *catchup.Server, request peerRequest) ([]protocol.Message, error) {
	if history, isHistory := request.message.(*catchup.HistoryRequest); !isHistory || history.AfterSlot >= n.state.GetCoverage().BaseSlot {
		if responses, err := server.HandleRequest(time.Now(), request.from, request.message); !statestore.IsPruned(err) {
			return responses, err
		}
	}
	return []protocol.Message{&catchup.HistoryResponse{}}, nil
}
