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

func (s *server) listNoteRoutes() []route {
	return []route{
		newSubmissionRoute("submitNote", "/v1/notes", "Consume an ID and publish a label", s.submitNote, client.NoteRequest{}, client.Operation{}),
		{id: "passBarrier", method: http.MethodPost, path: "/v1/barriers", summary: "Wait until this node has every entry that is final at any node",
			handle: s.passBarrier, response: client.Operation{}},
	}
}

func (s *server) submitNote(writer http.ResponseWriter, request *http.Request) error {
	return submitOperation(s, writer, request, s.buildNote)
}

func (s *server) buildNote(note *client.NoteRequest) (protocol.Operation, error) {
	operation, err := operationbuilder.BuildNote(s.Self, operationbuilder.Fields{ID: note.ID, Label: note.Label, ExpiresAt: note.ExpiresAt})
	if err == nil && !s.Network.GetCurrentEpoch().IsVersion4() {
		err = newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "a note or barrier needs protocol version 4, which is not active yet")
	}
	return operation, err
}

func (s *server) passBarrier(writer http.ResponseWriter, request *http.Request) error {
	note, err := (&localNode{server: s, request: request}).PassBarrier(request.Context())
	if err != nil {
		return err
	}
	return writeOperation(writer, http.StatusOK, &note)
}

// SubmitNote is that of client.Client.
func (n *localNode) SubmitNote(ctx context.Context, note client.NoteRequest, options client.Options) (client.Operation, error) {
	// The refusal of a note is none of a transaction, so it must not become n.refusal.
	sender := &localNode{server: n.server, request: n.request, deadline: n.deadline}
	return sender.submitItem(ctx, options, func(int) (protocol.Operation, error) { return n.buildNote(&note) })
}

// PassBarrier is that of client.Client. It waits for at most defaultWaitTimeout, whatever the timeout of the request.
func (n *localNode) PassBarrier(ctx context.Context) (client.Operation, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	sender := &localNode{server: n.server, request: n.request}
	sender.deadline, _ = ctx.Deadline()
	timeoutErr := newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "the note of the barrier is not final yet")
	note, err := n.barrier.passRound(ctx, func() (client.Operation, error) {
		note, err := sender.SubmitNote(ctx, client.NoteRequest{ID: protocol.NewDatedID().String()}, client.Options{Wait: true})
		if note.Status != "" && (!note.Status.IsTerminal() || note.Position == nil) {
			err = timeoutErr
		}
		return note, err
	})
	if err != nil && ctx.Err() != nil {
		return note, timeoutErr
	}
	return note, err
}

// sharedBarrier lets one note serve all requests that arrived before it was created.
type sharedBarrier struct {
	startedRoundCount atomic.Uint64
	// lock guards the other fields, and is held during a round.
	lock      *semaphore.Weighted
	lastRound uint64
	lastNote  client.Operation
}

func newSharedBarrier() *sharedBarrier { return &sharedBarrier{lock: semaphore.NewWeighted(1)} }

// passRound returns the result of a successful call of finalizeNote, by any caller, that began after this call.
func (b *sharedBarrier) passRound(ctx context.Context, finalizeNote func() (client.Operation, error)) (client.Operation, error) {
	arrivalRound := b.startedRoundCount.Load()
	if err := b.lock.Acquire(ctx, 1); err != nil {
		return client.Operation{}, err
	}
	defer b.lock.Release(1)
	if b.lastRound <= arrivalRound {
		round := b.startedRoundCount.Add(1)
		note, err := finalizeNote()
		if err != nil {
			return client.Operation{}, err
		}
		b.lastRound, b.lastNote = round, note
	}
	return b.lastNote, nil
}
