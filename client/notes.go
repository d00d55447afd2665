package client

import (
	"context"
	"time"
)

// NoteRequest consumes an ID of the node's member, and publishes a label under it. It moves no money and gives no event.
type NoteRequest struct {
	ID        string    `json:"id" format:"uuid"`
	Label     string    `json:"label,omitzero" doc:"Up to 64 bytes of UTF-8 that every member can read."`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// SubmitNote sends a note. Of concurrent notes with one ID and different labels, all but one get CodeIDConflict.
func (c *Client) SubmitNote(ctx context.Context, note NoteRequest, options Options) (Operation, error) {
	return c.submitOperation(ctx, "/v1/notes", &note, options)
}

// PassBarrier returns once the member's node has every entry that was final at any node before the call.
// The result is a checkpoint that has those entries.
func (c *Client) PassBarrier(ctx context.Context) (Checkpoint, error) {
	return fetchAcknowledgment[Checkpoint](ctx, c, request{path: "/v1/barriers", body: []byte("{}"), waitTimeout: waitTimeout})
}
