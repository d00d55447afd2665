package outboxservice

import (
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
	// outcome is the first terminal response of any node, or empty.
	outcome          outbox.State
	explicitExpiries []int64
	lastBatch        *protocol.Batch
	// entry is the ID's entry or expiry marker on the ledger, which has it from entryHeight on.
	entry       ledger.Entry
	entryHeight uint64
}

func describeOutcome(state outbox.State) string {
	return fmt.Sprintf("%s (outcome %d, position %d, marker %d, hash %s)", state.Status, state.Outcome, state.Position, state.Marker, state.Operation.Hash)
}

// recordResponse checks a result of a node whose last commit is head.
func (m *idModel) recordResponse(result outbox.Result, head *ledger.Summary) error {
	hasEntry := m.entry.Operation != nil && m.entryHeight <= head.Height
	if result.Status.IsTerminal() != hasEntry {
		return fmt.Errorf("%s at height %d, but the ID's entry has height %d", result.Status, head.Height, m.entryHeight)
	}
	if !hasEntry {
		return nil
	}
	m.outcome = result.State
	if expected, actual := describeOutcome(outbox.NewEventState(m.entry)), describeOutcome(result.State); expected != actual {
		return fmt.Errorf("expected %s, actual %s", expected, actual)
	}
	return nil
}

func (m *idModel) recordEntry(entry ledger.Entry, diff *ledger.Diff) error {
	if m.entry.Operation != nil {
		return fmt.Errorf("the ID has entries at positions %d and %d", m.entry.Position, entry.Position)
	}
	m.entry, m.entryHeight = entry, diff.Height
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
	{"plain", "look-up", "resend", "cancel"},
}

func (r *lifeCycleRun) sendRequest(number int) {
	transfer, node := newTransfer(uint64(number), 5, 0), r.pickNode()
	kinds := requestKinds[number%len(requestKinds)]
	model, kind := r.getModel(transfer.ID), kinds[r.random.IntN(len(kinds))]
	kind, requiresExpiry := strings.CutSuffix(kind, " if expired")
	if requiresExpiry && model.outcome.Status != outbox.StatusExpired {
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
		result = node.SubmitBatch(r.t.Context(), model.lastBatch, outbox.SubmitOptions{Refusal: node.getRefusal()})[0]
	default:
		node = r.pickOwnNode()
		if kind == "cancel" {
			transfer = *protocol.NewCancellation(transfer.GetKey(), 0)
		} else if kind == "retry" && model.outcome.Operation != nil {
			transfer.SetPredecessor(max(model.outcome.Marker, protocol.NewPredecessor(model.outcome.Position)))
		} else if kind != "plain" && kind != "retry" {
			transfer.ExpiresAtMs = slices.Max(model.explicitExpiries)
		}
		result = node.Submit(r.t.Context(), []protocol.Operation{transfer}, outbox.SubmitOptions{Refusal: node.getRefusal()})[0]
	}
	if result.Operation != nil {
		r.t.Logf("%s of %s at node %d: %s", kind, transfer.ID, node.config.Self, result.Status)
		requireError(r.t, nil, model.recordResponse(result, node.GetHead().Summary))
	}
}

func (r *lifeCycleRun) lookUpAll() {
	for id, model := range r.models {
		for _, node := range r.nodes {
			if result := node.lookUpOperation(protocol.Operation{ID: id})[0]; result.Operation != nil {
				requireError(r.t, nil, model.recordResponse(result, node.GetHead().Summary))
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
		if model := r.models[outbox.NewEventState(entry).Operation.ID]; model != nil {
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

const lifeCycleStepCount = 250

func TestOutboxFollowsTheLifeCycleModel(t *testing.T) {
	checkLifeCycleModel(t, protocoltest.NewFixture, 0)
}

func TestOutboxFollowsTheLifeCycleModelInVersion3(t *testing.T) {
	testtier.RequireFull(t)
	checkLifeCycleModel(t, protocoltest.NewVersion3Fixture, lifeCycleStepCount)
}

func TestOutboxFollowsTheLifeCycleModelAcrossTheActivation(t *testing.T) {
	checkLifeCycleModel(t, protocoltest.NewVersion3Fixture, lifeCycleStepCount/2)
}

// activateVersion4 changes the rules of execution from the next block on.
func (r *lifeCycleRun) activateVersion4() {
	head := *r.chain.State.GetHead()
	head.Configuration = new(*head.Configuration)
	head.Configuration.ProtocolVersion = protocol.Version4
	r.chain.Executor = ledger.NewExecutor(r.chain.Network, r.chain.State, &head)
}

func checkLifeCycleModel(t *testing.T, newFounding func(memberCount, producerCount, signerCount int) *protocoltest.Fixture, activationStep int) {
	const stepCount, activeIDCount = lifeCycleStepCount, 24
	seedCount := 6
	if testtier.IsFull() {
		seedCount = 90
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &lifeCycleRun{random: rand.New(rand.NewPCG(seed, 0)), models: map[protocol.OperationID]*idModel{}}
				r.cluster = newClusterFrom(t, newFounding(4, 4, 4))
				r.backup = r.nodes[0].captureImage()
				// A third of the runs have no secondary nodes.
				secondaryStep := []int{stepCount, 0, stepCount / 3}[seed%3]
				for step := range stepCount {
					if step == activationStep {
						r.activateVersion4()
					}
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
				for range 15_000 / clusterBlockMs {
					r.commitRandomBlock(1)
				}
				for _, node := range r.nodes {
					node.requireEmpty()
				}
			})
		})
	}
}
