package api

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// The requests and statement pages of one token share these limits. A lower priority is refused at a lower
// sum, which leaves the difference to the higher ones.
const (
	historyMemoryLimitBytes   = 64 << 20
	largeBodyMemoryLimitBytes = 128 << 20
	smallBodyMemoryLimitBytes = 160 << 20
	// rootBodyMemoryLimitBytes is for the small bodies of the root token, such as the revocation of a payment key.
	rootBodyMemoryLimitBytes = 176 << 20
	// otherTokensMemoryBytes is added to each limit for the sum of all tokens. No token can hold more, so
	// one token never causes the refusal of another.
	otherTokensMemoryBytes = rootBodyMemoryLimitBytes
)

// The memory of the decoded form of a body, which can exceed its size on the wire a hundredfold. See journal/bugs/invalid-bulk-items-exhaust-memory.md.
const (
	// itemMemoryBytes covers the result or the problem of one item of a list.
	itemMemoryBytes = 512
	// valueMemoryBytes covers one element of a JSON array.
	valueMemoryBytes = 128
	// xmlNodeMemoryBytes covers one tag or attribute of a message.
	xmlNodeMemoryBytes = 256
	// transactionMemoryBytes covers the plan of one transaction, whose memo repeats the message's headers.
	transactionMemoryBytes = 3 << 10
	// messageMemoryFactor is the memory of a message's plan and report per byte of the message (journal/decisions/api/iso20022.md).
	messageMemoryFactor = 6
	// headerFieldMemoryBytes covers one header field beyond the first unchargedHeaderFieldCount, which the limit on requests covers.
	headerFieldMemoryBytes    = 160
	unchargedHeaderFieldCount = 64
	// maxHeaderFieldCount exceeds the 100 fields that common proxies forward. It bounds a refused request, which has no charge.
	maxHeaderFieldCount = 128
	// maxMessageMemoryBytes keeps every message within the limit of a token.
	maxMessageMemoryBytes = messageMemoryFactor * client.MaxMessageSizeBytes
)

// memoryBudget is the sum of all reservations.
type memoryBudget struct {
	memoryBytes atomic.Int64
	// memoryMutex guards tokenMemoryBytes and the writes of memoryBytes.
	memoryMutex      sync.Mutex
	tokenMemoryBytes map[*tokenstore.Token]int64
}

// memoryReservation is one request's share of the memory budget.
type memoryReservation struct {
	budget *budget
	// token is nil outside /v1.
	token     *tokenstore.Token
	sizeBytes int64
}

// newReservation returns an empty reservation for the token of request.
func (b *budget) newReservation(request *http.Request) memoryReservation {
	token, _ := request.Context().Value(tokenKey{}).(*tokenstore.Token)
	return memoryReservation{budget: b, token: token}
}

// growToSize refuses if the reservations of the token would exceed limitBytes, or its share of the sum of all tokens.
func (r *memoryReservation) growToSize(sizeBytes, limitBytes int64) error {
	addedBytes := sizeBytes - r.sizeBytes
	if addedBytes <= 0 {
		return nil
	}
	r.budget.memoryMutex.Lock()
	defer r.budget.memoryMutex.Unlock()
	heldBytes := r.budget.tokenMemoryBytes[r.token] + addedBytes
	freeBytes := limitBytes + otherTokensMemoryBytes - r.budget.memoryBytes.Load() - addedBytes
	if heldBytes > limitBytes {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "this token's requests in progress hold its memory budget of %d bytes", limitBytes)
	} else if freeBytes < 0 || (httpserver.IsNamedToken(r.token) && heldBytes > httpserver.MaxHeldToFreeRatio*freeBytes) {
		return newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "the requests in progress hold the memory budget of %d bytes", limitBytes+otherTokensMemoryBytes)
	}
	r.setSizeLocked(sizeBytes)
	return nil
}

// growRequestToSize is growToSize with the limit of a request that holds sizeBytes.
func (r *memoryReservation) growRequestToSize(sizeBytes int64) error {
	switch {
	case sizeBytes > maxItemBodyBytes:
		return r.growToSize(sizeBytes, largeBodyMemoryLimitBytes)
	case r.token != nil && r.token.IsRoot():
		return r.growToSize(sizeBytes, rootBodyMemoryLimitBytes)
	}
	return r.growToSize(sizeBytes, smallBodyMemoryLimitBytes)
}

// setSize records memory that is already allocated or freed.
func (r *memoryReservation) setSize(sizeBytes int64) {
	r.budget.memoryMutex.Lock()
	defer r.budget.memoryMutex.Unlock()
	r.setSizeLocked(sizeBytes)
}

func (r *memoryReservation) setSizeLocked(sizeBytes int64) {
	r.budget.memoryBytes.Add(sizeBytes - r.sizeBytes)
	if r.budget.tokenMemoryBytes[r.token] += sizeBytes - r.sizeBytes; r.budget.tokenMemoryBytes[r.token] == 0 {
		delete(r.budget.tokenMemoryBytes, r.token)
	}
	r.sizeBytes = sizeBytes
}

// messageMemory is the reservation for the plan of a message.
type messageMemory struct {
	memoryReservation
	// earlierRowCount is the number of rows that the plan has read from earlier runs of its reference. It can exceed the message's own.
	earlierRowCount int
}

// reserveRows is a paymentfile.RowReserver.
func (m *messageMemory) reserveRows(rowCount int) error {
	m.earlierRowCount = rowCount
	return m.growRequestToSize(estimatePlanMemory(nil, rowCount))
}

// countHeaderFields includes the declared trailers of request.
func countHeaderFields(request *http.Request) int {
	fieldCount := len(request.Trailer)
	for _, values := range request.Header {
		fieldCount += len(values)
	}
	return fieldCount
}

// refuseHeader responds to a request above maxHeaderFieldCount. It frees the fields first, because the response can wait for the client.
func refuseHeader(writer http.ResponseWriter, request *http.Request) {
	request.Header, request.Trailer = http.Header{}, nil
	writeProblem(writer, newProblem(http.StatusRequestHeaderFieldsTooLarge, client.CodeRequestTooLarge, "the request has more than %d header fields", maxHeaderFieldCount))
}

// estimateHeaderMemory returns the charge for the header fields and the declared trailers of request.
func estimateHeaderMemory(request *http.Request) int64 {
	return headerFieldMemoryBytes * int64(max(0, countHeaderFields(request)-unchargedHeaderFieldCount))
}

// estimateReceiveBufferMemory returns how much of the body of request net/http can buffer while the handler does not read.
func estimateReceiveBufferMemory(request *http.Request) int64 {
	switch {
	case request.ProtoMajor != 2:
		return 0
	case request.ContentLength < 0:
		return httpserver.HTTP2StreamWindowSizeBytes
	}
	return min(request.ContentLength, httpserver.HTTP2StreamWindowSizeBytes)
}

// estimateJSONMemory bounds the decoded size of the arrays in data.
func estimateJSONMemory(data []byte) int64 {
	return valueMemoryBytes * int64(bytes.Count(data, []byte(",")))
}

// estimateParsingMemory returns the charge for the message in data until its transactions are counted. The two bytes
// that it counts are part of every tag or attribute in each supported encoding.
func estimateParsingMemory(data []byte) int64 {
	nodeCount := bytes.Count(data, []byte("<")) + bytes.Count(data, []byte("="))
	return min(max(messageMemoryFactor*int64(len(data)), xmlNodeMemoryBytes*int64(nodeCount)), maxMessageMemoryBytes)
}

// estimatePlanMemory returns the charge for the plan of the message in data.
func estimatePlanMemory(data []byte, transactionCount int) int64 {
	return min(max(messageMemoryFactor*int64(len(data)), transactionMemoryBytes*int64(transactionCount)), maxMessageMemoryBytes)
}
