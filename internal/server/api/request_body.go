package api

import (
	"io"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// bodyIdleTimeout ends a large upload that has stopped, so that it releases its memory.
const bodyIdleTimeout = 10 * time.Second

// meteredBody charges a request body to the memory budget as it arrives. A declared length reserves nothing.
type meteredBody struct {
	io.ReadCloser
	memoryReservation
	// controller is nil for a small body, for which a deadline per read would cost more than it saves.
	controller *http.ResponseController
	deadline   time.Time
	// token is nil outside /v1. A slow upload must not outlast its revocation or expiry.
	token *tokenstore.Token
	// err is permanent. A deadline that was set after the end of the body would cancel the request's wait.
	err error
}

func (b *budget) meterBody(writer http.ResponseWriter, request *http.Request) *meteredBody {
	body := &meteredBody{ReadCloser: request.Body, memoryReservation: memoryReservation{budget: b}}
	body.token, _ = request.Context().Value(tokenKey{}).(*tokenstore.Token)
	if request.ContentLength < 0 || request.ContentLength > maxOperationBodyBytes {
		body.controller, body.deadline = http.NewResponseController(writer), time.Now().Add(httpserver.ReadTimeout)
	}
	return body
}

func (b *meteredBody) Read(buffer []byte) (sizeBytes int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.controller != nil {
		// After a failure, the server's ReadTimeout still applies.
		_ = b.controller.SetReadDeadline(time.Now().Add(min(bodyIdleTimeout, time.Until(b.deadline))))
	}
	sizeBytes, b.err = b.ReadCloser.Read(buffer)
	heldBytes, limitBytes := min(b.sizeBytes+int64(sizeBytes), maxBulkMemoryBytes), int64(smallBodyMemoryLimitBytes)
	if heldBytes > maxItemBodyBytes {
		limitBytes = largeBodyMemoryLimitBytes
	} else if b.token != nil && b.token.IsRoot() {
		limitBytes = rootBodyMemoryLimitBytes
	}
	if err := b.growToSize(heldBytes, limitBytes); err != nil {
		sizeBytes, b.err = 0, err
	}
	if b.token != nil && !b.token.IsValid() {
		sizeBytes, b.err = 0, describeInvalidToken(b.token)
	}
	return sizeBytes, b.err
}
