package outboxservice

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// idModel is what a client may conclude about one ID from its requests and their responses.
type idModel struct {
	// expiredAtMs is the latest expiry in a response of expired, or 0, and marker the latest marker in one.
	expiredAtMs int64
	marker      protocol.Predecessor
	// rejection is the latest one in a response.
	rejection        protocol.Predecessor
	explicitExpiries []int64
	// namedEntries are those that requests have named in retry_of.
	namedEntries []protocol.Predecessor
	lastBatch    *protocol.Batch
	// paidAtHeight is 0 while the ID is unpaid.
	paidAtHeight uint64
	// lastEntry names the ID's last entry on the ledger, and lastMarker its last marker.
	lastEntry, lastMarker protocol.Predecessor
}

// recordResponse checks the result of request at a node whose last commit is head.
func (m *idModel) recordResponse(result outbox.Result, request *protocol.Operation, head *ledger.Summary, ledgerTimeMs int64) error {
	isPaid := m.paidAtHeight > 0 && m.paidAtHeight <= head.Height
	switch {
	case result.Status == outbox.StatusFinal && !isPaid:
		return errors.New("final, but unpaid")
	case result.Status == outbox.StatusFinal:
	case result.Status == outbox.StatusRejected && (isPaid || request.IsAfterEntry(result.Position)):
		return errors.New("rejected, but paid or retried")
	case result.Status == outbox.StatusRejected:
		m.rejection = max(m.rejection, protocol.NewPredecessor(result.Position))
	case result.Operation.ExpiresAtMs < request.ExpiresAtMs || result.Operation.GetPredecessor() < request.GetPredecessor():
		return fmt.Errorf("%s describes an earlier attempt than the request", result.Status)
	case result.Status == outbox.StatusExpired && (isPaid || result.Operation.ExpiresAtMs >= ledgerTimeMs):
		return errors.New("expired, but paid or still valid")
	case result.Status == outbox.StatusExpired:
		m.expiredAtMs, m.marker = max(m.expiredAtMs, result.Operation.ExpiresAtMs), max(m.marker, result.Marker)
	case result.Operation.GetPredecessor() < m.lastMarker && uint64(m.lastMarker) <= head.Checkpoint.LedgerSize:
		return errors.New("pending, but a marker canceled it")
	case result.Operation.GetPredecessor() < m.marker && uint64(m.marker) <= head.Checkpoint.LedgerSize:
		return errors.New("pending after another node reported expired")
	}
	return nil
}

func (m *idModel) recordEntry(entry ledger.Entry, diff *ledger.Diff) error {
	expiresAtMs, predecessor := entry.Operation.ExpiresAtMs, entry.Operation.GetPredecessor()
	isNamed := slices.Contains(m.namedEntries, predecessor)
	isPermitted := slices.Contains(m.explicitExpiries, expiresAtMs) || isNamed
	switch {
	case m.paidAtHeight > 0:
		return errors.New("executed after its payment")
	case m.lastEntry != protocol.NoPredecessor && (!isNamed || predecessor < m.lastEntry):
		return errors.New("executed after a rejection without a request that names it")
	case m.expiredAtMs > 0 && (expiresAtMs <= m.expiredAtMs || !isPermitted || predecessor < m.marker):
		return errors.New("executed after expired without a later explicit attempt")
	}
	m.lastEntry = protocol.NewPredecessor(entry.Position)
	if entry.Outcome == protocol.OutcomeApplied {
		m.paidAtHeight = diff.Height
	}
	return nil
}

// lifeCycleRun sends random requests for member 0 to its nodes and to that of member 1, between faults.
type lifeCycleRun struct {
	*cluster
	random    *rand.Rand
	models    map[protocol.OperationID]*idModel
	backup    *nodeImage
	isDrained bool
}

func (r *lifeCycleRun) pickNode() *fixture { return r.nodes[r.random.IntN(len(r.nodes))] }

// getRequiredHead returns the commit that the responses of node must reflect. Only a ready node may lag.
func (r *lifeCycleRun) getRequiredHead(node *fixture, result outbox.Result) *ledger.Summary {
	if node.isSyncing.Load() && (result.Status == outbox.StatusExpired || result.Status == outbox.StatusRejected) {
		return r.ledger.head
	}
	return node.GetHead().Summary
}

func (r *lifeCycleRun) pickOwnNode() *fixture {
	if node := r.pickNode(); node.config.Self == 0 {
		return node
	}
	return r.nodes[0]
}

func (r *lifeCycleRun) getModel(id protocol.OperationID) *idModel {
	if r.models[id] == nil {
		r.models[id] = &idModel{}
	}
	return r.models[id]
}

// requestKinds has the requests of several kinds of client. Each ID belongs to one.
var requestKinds = [][]string{
	{"plain", "look-up"},
	{"plain", "look-up", "repeat", "explicit"},
	{"repeat", "look-up", "signed if expired"},
	{"resend", "look-up", "plain if expired"},
	{"plain", "look-up", "repeat", "explicit", "signed", "resend"},
	{"plain", "look-up", "retry"},
}

func (r *lifeCycleRun) sendRequest(number int) {
	transfer, node := newTransfer(uint64(number), 5, 0), r.pickNode()
	kinds := requestKinds[number%len(requestKinds)]
	model, kind := r.getModel(transfer.ID), kinds[r.random.IntN(len(kinds))]
	kind, requiresExpiry := strings.CutSuffix(kind, " if expired")
	if requiresExpiry && model.expiredAtMs == 0 {
		return
	}
	if kind == "explicit" || kind == "signed" || (kind == "repeat" && model.explicitExpiries == nil) || (kind == "resend" && model.lastBatch == nil) {
		// No default expiry is odd.
		model.explicitExpiries = append(model.explicitExpiries, r.getLedgerTimeMs()+clusterLifetimeMs+1)
		if kind == "signed" || kind == "resend" {
			model.lastBatch = node.signBatch(newTransfer(uint64(number), 5, slices.Max(model.explicitExpiries)))
		}
	}
	var result outbox.Result
	switch kind {
	case "look-up":
		result.State, _, result.Err = node.GetState(transfer.GetKey())
	case "signed", "resend":
		transfer = model.lastBatch.Operations[0]
		result = node.SubmitBatch(r.t.Context(), model.lastBatch, outbox.SubmitOptions{Refusal: node.getRefusal()})[0]
	default:
		node = r.pickOwnNode()
		if named := max(model.marker, model.rejection); kind == "retry" && named != protocol.NoPredecessor {
			transfer.SetPredecessor(named)
			model.namedEntries = append(model.namedEntries, named)
		} else if kind != "plain" && kind != "retry" {
			transfer.ExpiresAtMs = slices.Max(model.explicitExpiries)
		}
		result = node.Submit(r.t.Context(), []protocol.Operation{transfer}, outbox.SubmitOptions{Refusal: node.getRefusal()})[0]
	}
	if result.Operation != nil {
		r.t.Logf("%s of %s at node %d: %s", kind, transfer.ID, node.config.Self, result.Status)
		requireError(r.t, nil, model.recordResponse(result, &transfer, r.getRequiredHead(node, result), r.getLedgerTimeMs()))
	}
}

func (r *lifeCycleRun) lookUpAll() {
	for id, model := range r.models {
		for _, node := range r.nodes {
			if result := node.lookUpOperation(protocol.Operation{ID: id})[0]; result.Operation != nil {
				requireError(r.t, nil, model.recordResponse(result, &protocol.Operation{}, r.getRequiredHead(node, result), r.getLedgerTimeMs()))
			}
		}
	}
}

func (r *lifeCycleRun) injectFault() {
	own, fault := r.pickOwnNode(), []string{"power loss", "backup", "backup", "restore", "restore", "lost disk", "lost history"}[r.random.IntN(7)]
	r.t.Log(fault)
	switch fault {
	case "power loss":
		node := r.pickNode()
		node.restoreImage(node.captureImage())
		return
	case "backup":
		r.backup = own.captureImage()
		return
	case "restore":
		own.restoreImage(r.backup)
	case "lost disk":
		own.restoreImage(&nodeImage{fs: vfs.NewCrashableMem(), head: r.genesis})
	case "lost history":
		own.isSyncing.Store(true)
		for range clusterWindowBlockCount + 1 {
			r.commitBlock(nil)
		}
		own.restoreImage(&nodeImage{fs: vfs.NewCrashableMem(), head: r.ledger.head, hasGap: true})
	}
}

// commitRandomBlock includes each marker in transit, and each transfer with the given probability.
func (r *lifeCycleRun) commitRandomBlock(probability float64) {
	included := slices.DeleteFunc(r.collectBatches(), func(batch *protocol.Batch) bool {
		return batch.Operations[0].Kind != protocol.KindExpiryMarker && r.random.Float64() >= probability
	})
	if r.random.IntN(10) == 0 || (r.isDrained && r.random.IntN(4) == 0) {
		included = slices.Insert(included, 0, r.toggleFunds())
	}
	var lagging []*fixture
	if len(r.nodes) > 2 && r.ledger.head.Height%2 == 0 {
		lagging = append(lagging, r.pickNode())
	}
	diff := r.commitBlock(included, lagging...)
	for entry := range diff.GetEntries() {
		if attempt := entry.Operation.DecodeExpiredAttempt(); attempt != nil {
			r.getModel(attempt.ID).lastMarker = protocol.NewPredecessor(entry.Position)
		}
		if model := r.models[entry.Operation.ID]; model != nil {
			r.t.Log("executed", entry.Operation.ID)
			requireError(r.t, nil, model.recordEntry(entry, diff))
		}
	}
}

// toggleFunds returns a batch that empties or refills the debit account.
func (r *lifeCycleRun) toggleFunds() *protocol.Batch {
	number := 1_000_000 + r.ledger.head.Height
	transfer := protocoltest.NewTransfer(number, 1, 0, 100_000, 0)
	r.isDrained = !r.isDrained
	if r.isDrained {
		account, _ := r.chain.State.GetAccount(0, transfer.CreditAccount)
		transfer = newTransfer(number, account.Balance, 0)
	}
	return r.chain.SignBatch(transfer)
}

func TestOutboxFollowsTheLifeCycleModel(t *testing.T) {
	const stepCount, activeIDCount = 250, 24
	seedCount := 6
	if testtier.IsFull() {
		seedCount = 90
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &lifeCycleRun{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0)), models: map[protocol.OperationID]*idModel{}}
				r.backup = r.nodes[0].captureImage()
				// A third of the runs have no secondary nodes.
				secondaryStep := []int{stepCount, 0, stepCount / 3}[seed%3]
				for step := range stepCount {
					if step == secondaryStep {
						r.commitRandomBlock(0.15)
						for range 2 {
							r.addNode(0)
							r.nodes[len(r.nodes)-1].isSyncing.Store(true)
						}
					}
					for range 8 {
						r.sendRequest(step + r.random.IntN(activeIDCount))
					}
					switch choice := r.random.IntN(100); {
					case choice < 60:
						r.commitRandomBlock(0.15)
					case choice < 88:
						r.catchUpNodes()
					default:
						r.injectFault()
						r.lookUpAll()
					}
				}
				r.catchUpNodes()
				r.catchUpNodes() // Only a ready node recovers its missing history.
				for range 3 * outbox.ForwardIntervalMs / clusterBlockMs {
					r.commitRandomBlock(1)
				}
				for _, node := range r.nodes {
					node.requireEmpty()
				}
			})
		})
	}
}
