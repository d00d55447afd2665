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

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/replica/outbox"
)

// idModel is what a client may conclude about one ID from its requests and their responses.
type idModel struct {
	// expiredAtMs is the latest expiry in a response of expired, or 0.
	expiredAtMs      int64
	explicitExpiries []int64
	// defaultExpiryMs is that of the latest attempt that a request without an expiry started.
	defaultExpiryMs int64
	// lostExpiries are those of such attempts that were in transit when the node lost its record of them.
	// Protocol version 1 cannot cancel them.
	lostExpiries []int64
	lastBatch    *protocol.Batch
	isPaid       bool
}

func (m *idModel) recordResponse(result outbox.Result, explicitExpiryMs, ledgerTimeMs int64) error {
	switch {
	case result.Status == outbox.StatusFinal && !m.isPaid:
		return errors.New("final, but unpaid")
	case result.Status == outbox.StatusFinal:
	case result.Operation.ExpiresAtMs < explicitExpiryMs:
		return fmt.Errorf("%s describes an earlier attempt than the request", result.Status)
	case result.Status == outbox.StatusExpired && (m.isPaid || result.Operation.ExpiresAtMs >= ledgerTimeMs):
		return errors.New("expired, but paid or still valid")
	case result.Status == outbox.StatusExpired:
		m.expiredAtMs = max(m.expiredAtMs, result.Operation.ExpiresAtMs)
	case !slices.Contains(m.explicitExpiries, result.Operation.ExpiresAtMs):
		m.defaultExpiryMs = result.Operation.ExpiresAtMs
	}
	return nil
}

func (m *idModel) recordPayment(expiresAtMs int64) error {
	isPermitted := slices.Contains(m.explicitExpiries, expiresAtMs) || slices.Contains(m.lostExpiries, expiresAtMs)
	switch {
	case m.isPaid:
		return errors.New("paid twice")
	case m.expiredAtMs > 0 && (expiresAtMs <= m.expiredAtMs || !isPermitted):
		return errors.New("paid after expired without a later explicit attempt")
	}
	m.isPaid = true
	return nil
}

// lifeCycleRun sends random requests for member 0 to its node and to that of member 1, between faults.
type lifeCycleRun struct {
	*cluster
	random *rand.Rand
	models map[protocol.OperationID]*idModel
	backup *nodeImage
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
}

func (r *lifeCycleRun) sendRequest(number int) {
	transfer, node := newTransfer(uint64(number), 5, 0), r.nodes[r.random.IntN(2)]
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
		if node = r.nodes[0]; kind != "plain" {
			transfer.ExpiresAtMs = slices.Max(model.explicitExpiries)
		}
		result = node.Submit(r.t.Context(), []protocol.Operation{transfer}, outbox.SubmitOptions{Refusal: node.getRefusal()})[0]
	}
	if result.Operation != nil {
		r.t.Logf("%s of %s at node %d: %s", kind, transfer.ID, node.config.Self, result.Status)
		requireError(r.t, nil, model.recordResponse(result, transfer.ExpiresAtMs, r.getLedgerTimeMs()))
	}
}

func (r *lifeCycleRun) lookUpAll() {
	for id, model := range r.models {
		if result := r.nodes[0].lookUpOperation(protocol.Operation{ID: id})[0]; result.Operation != nil {
			requireError(r.t, nil, model.recordResponse(result, 0, r.getLedgerTimeMs()))
		}
	}
}

func (r *lifeCycleRun) injectFault() {
	own, fault := r.nodes[0], []string{"power loss", "backup", "backup", "restore", "restore", "lost disk", "lost history"}[r.random.IntN(7)]
	r.t.Log(fault)
	switch fault {
	case "power loss":
		node := r.nodes[r.random.IntN(2)]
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
	for _, model := range r.models {
		model.lostExpiries = append(model.lostExpiries, model.defaultExpiryMs)
	}
}

// commitRandomBlock includes each marker in transit, and each transfer with the given probability.
func (r *lifeCycleRun) commitRandomBlock(probability float64) {
	included := slices.DeleteFunc(r.collectBatches(), func(batch *protocol.Batch) bool {
		return batch.Operations[0].Kind != protocol.KindExpiryMarker && r.random.Float64() >= probability
	})
	for entry := range r.commitBlock(included).GetEntries() {
		if entry.Operation.Kind == protocol.KindTransfer {
			r.t.Log("paid", entry.Operation.ID)
			requireError(r.t, nil, r.getModel(entry.Operation.ID).recordPayment(entry.Operation.ExpiresAtMs))
		}
	}
}

func TestOutboxFollowsTheLifeCycleModel(t *testing.T) {
	const stepCount, activeIDCount = 250, 24
	seedCount := 4
	if testtier.IsFull() {
		seedCount = 60
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &lifeCycleRun{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0)), models: map[protocol.OperationID]*idModel{}}
				r.backup = r.nodes[0].captureImage()
				for step := range stepCount {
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
