package api

import (
	"context"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
)

func (s *submissionService) listNoteRoutes() []route {
	return []route{
		newSubmissionRoute("submitNote", "/v1/notes", "Consume an ID and publish a label", s.submitNote, client.NoteRequest{}, client.Operation{}),
		{id: "passBarrier", method: http.MethodPost, path: "/v1/barriers", summary: "Wait until this node has every entry that is final at any node",
			handle: s.passBarrier, response: client.Checkpoint{}},
	}
}

func (s *submissionService) submitNote(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, s.buildNote)
}

func (s *submissionService) buildNote(note *client.NoteRequest) (protocol.Operation, error) {
	operation, err := operationbuilder.BuildNote(s.Self, operationbuilder.Fields{ID: note.ID, Label: note.Label, ExpiresAt: note.ExpiresAt})
	if err == nil && !s.Network.GetCurrentEpoch().IsVersion4() {
		err = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "a note needs protocol version 4, which is not active yet")
	}
	return operation, err
}

func (s *submissionService) passBarrier(writer http.ResponseWriter, request *http.Request) error {
	checkpoint, err := (&localNode{submissionService: s, request: request}).PassBarrier(request.Context())
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &checkpoint)
}

// SubmitNote is that of client.Client.
func (n *localNode) SubmitNote(ctx context.Context, note client.NoteRequest, options client.Options) (client.Operation, error) {
	// The refusal of a note is none of a transaction, so it must not become n.refusal.
	sender := &localNode{submissionService: n.submissionService, request: n.request, deadline: n.deadline}
	return sender.submitItem(ctx, options, func(int) (protocol.Operation, error) { return n.buildNote(&note) })
}

// PassBarrier is that of client.Client. It waits for at most defaultWaitTimeout, whatever the timeout of the request.
func (n *localNode) PassBarrier(ctx context.Context) (client.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	sender := &localNode{submissionService: n.submissionService, request: n.request}
	sender.deadline, _ = ctx.Deadline()
	checkpoint, err := n.barrier.passRound(ctx, func() (client.Checkpoint, error) {
		err := sender.waitForEarlierEntries(ctx)
		return n.describeCheckpoint(n.Store.GetHead(), true), err
	})
	if err != nil && ctx.Err() != nil {
		err = newBarrierTimeout()
	}
	return checkpoint, err
}

// waitForEarlierEntries finalizes a note, which needs no clock. If the node's checkpoint permits none, a later one may,
// so it first waits for a checkpoint of the current time.
func (n *localNode) waitForEarlierEntries(ctx context.Context) error {
	if n.isRemoved() { // A removal is permanent, and no later entry is the member's.
		return nil
	}
	if !n.canFinalizeNote() {
		if err := n.Node.WaitForNewCheckpoint(ctx); err != nil || !n.canFinalizeNote() {
			return err
		}
	}
	note, err := n.SubmitNote(ctx, client.NoteRequest{ID: n.getIDSuffix().NewID().String()}, client.Options{Wait: true})
	if client.HasCode(err, client.CodeKeyNotAuthorized) { // The node lacks the registered payment key.
		return n.Node.WaitForNewCheckpoint(ctx)
	} else if note.Status != "" && (!note.Status.IsTerminal() || note.Position == nil) {
		return newBarrierTimeout()
	}
	return err
}

func (s *submissionService) canFinalizeNote() bool {
	configuration := s.Store.GetHead().Configuration
	return configuration.IsVersion4() && configuration.IsActive(s.Self)
}

func newBarrierTimeout() error {
	return newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the barrier has timed out: the node has no checkpoint that follows the request")
}

// sharedBarrier lets one round serve all requests that arrived before it began.
type sharedBarrier struct {
	startedRoundCount atomic.Uint64
	// lock guards the other fields, and is held during a round.
	lock           *semaphore.Weighted
	lastRound      uint64
	lastCheckpoint client.Checkpoint
}

func newSharedBarrier() *sharedBarrier { return &sharedBarrier{lock: semaphore.NewWeighted(1)} }

// passRound returns the result of a successful call of runRound, by any caller, that began after this call.
func (b *sharedBarrier) passRound(ctx context.Context, runRound func() (client.Checkpoint, error)) (client.Checkpoint, error) {
	arrivalRound := b.startedRoundCount.Load()
	if err := b.lock.Acquire(ctx, 1); err != nil {
		return client.Checkpoint{}, err
	}
	defer b.lock.Release(1)
	if b.lastRound <= arrivalRound {
		round := b.startedRoundCount.Add(1)
		checkpoint, err := runRound()
		if err != nil {
			return client.Checkpoint{}, err
		}
		b.lastRound, b.lastCheckpoint = round, checkpoint
	}
	return b.lastCheckpoint, nil
}
