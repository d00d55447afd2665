package api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

// bodyIdleTimeout ends a large upload that has stopped, so that it releases its memory.
const bodyIdleTimeout = 10 * time.Second

// meteredBody charges a request body to the memory budget as it arrives. A declared length reserves nothing.
type meteredBody struct {
	io.ReadCloser
	memoryReservation
	readBytes int64
	// controller is nil for a small body, for which a deadline per read would cost more than it saves.
	controller *http.ResponseController
	deadline   time.Time
	// err is permanent. A deadline that was set after the end of the body would cancel the request's wait.
	err error
	// prefetched precedes the rest of the body and err.
	prefetched []byte
}

func (b *budget) meterBody(writer http.ResponseWriter, request *http.Request) *meteredBody {
	body := &meteredBody{ReadCloser: request.Body, memoryReservation: b.newReservation(request)}
	if request.ContentLength < 0 || request.ContentLength > maxOperationBodyBytes {
		body.controller, body.deadline = http.NewResponseController(writer), time.Now().Add(httpserver.ReadTimeout)
	}
	return body
}

type bodyKey struct{}

// getMeteredBody returns the body of a POST request, whose reservation lasts until the handler returns. Its size is the
// greatest of the estimates that the handler has passed to growRequestToSize.
func getMeteredBody(request *http.Request) *meteredBody {
	return request.Context().Value(bodyKey{}).(*meteredBody)
}

// prefetch buffers up to limitBytes for later reads, and reports whether that is the whole body.
func (b *meteredBody) prefetch(limitBytes int64) (isComplete bool) {
	if data, _ := io.ReadAll(io.LimitReader(b, limitBytes)); len(data) > 0 { // b.err keeps the error.
		b.prefetched = data
	}
	return errors.Is(b.err, io.EOF)
}

func (b *meteredBody) Read(buffer []byte) (sizeBytes int, _ error) {
	if b.prefetched != nil {
		sizeBytes = copy(buffer, b.prefetched)
		if b.prefetched = b.prefetched[sizeBytes:]; len(b.prefetched) == 0 {
			b.prefetched = nil
		}
		return sizeBytes, nil
	}
	if b.err != nil {
		return 0, b.err
	}
	if b.controller != nil {
		// After a failure, the server's ReadTimeout still applies.
		_ = b.controller.SetReadDeadline(time.Now().Add(min(bodyIdleTimeout, time.Until(b.deadline))))
	}
	sizeBytes, b.err = b.ReadCloser.Read(buffer)
	b.readBytes += int64(sizeBytes)
	if err := b.growRequestToSize(min(b.readBytes, maxBulkMemoryBytes)); err != nil {
		sizeBytes, b.err = 0, err
	}
	if b.token != nil && !b.token.IsValid() { // A slow upload must not outlast a revocation or an expiry.
		sizeBytes, b.err = 0, describeInvalidToken(b.token)
	}
	return sizeBytes, b.err
}
