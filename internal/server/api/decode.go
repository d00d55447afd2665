package api

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

const (
	// maxOperationBodyBytes holds one operation with every memo byte escaped.
	maxOperationBodyBytes = 64 << 10
	// maxItemBodyBytes bounds a batch in base64, and what the bulk decoder buffers for one item.
	maxItemBodyBytes = 1 << 20
	// maxBulkBodyBytes holds 20,000 memos of 2 KB that escaping has tripled. The body is streamed,
	// and at most maxBulkMemoryBytes of it are kept.
	maxBulkBodyBytes   = 128 << 20
	maxBulkMemoryBytes = 48 << 20
	// bulkBufferMemoryBytes covers the read buffers that a bulk request holds until the end of its body.
	bulkBufferMemoryBytes = 2 * chunkSizeBytes
)

var (
	strictDecoding       = json.RejectUnknownMembers(true)
	timeCheckingDecoding = json.JoinOptions(strictDecoding, json.WithUnmarshalers(json.UnmarshalFunc(decodeTime)))
)

// decodeTime refuses the zero time, which would be taken for an absent field.
func decodeTime(data []byte, instant *time.Time) error {
	err := json.Unmarshal(data, instant)
	if err == nil && instant.IsZero() && string(data) != "null" {
		return errors.New("the time is the zero value")
	}
	return err
}

// decodeBody strictly decodes a body that is one JSON object.
func decodeBody(writer http.ResponseWriter, request *http.Request, maxSizeBytes int64, destination any) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	if _, err := buffer.ReadFrom(http.MaxBytesReader(writer, request.Body, maxSizeBytes)); err != nil {
		return describeDecodingError(err)
	}
	if err := getMeteredBody(request).growRequestToSize(estimateJSONMemory(buffer.Bytes())); err != nil {
		return err
	}
	return decodeObject(buffer.Bytes(), destination)
}

func decodeObject(data []byte, destination any) error {
	if transfer, isTransfer := destination.(*client.TransferRequest); isTransfer {
		if decoded, isDecoded := decodeOrdinaryTransfer(data); isDecoded {
			*transfer = decoded
			return nil
		}
	}
	// decodeTime doubles the cost of every field. A zero time starts with the year 0000 or 0001, possibly escaped.
	options := strictDecoding
	if bytes.Contains(data, []byte(`"000`)) || bytes.Contains(data, []byte(`\u0030`)) {
		options = timeCheckingDecoding
	}
	if err := json.Unmarshal(data, destination, options); err != nil {
		return describeDecodingError(err)
	}
	if _, isToken := destination.(*client.TokenRequest); isToken {
		return checkTokenBounds(data)
	}
	return nil
}

// checkTokenBounds refuses an empty amount in the limits of a client.TokenRequest, which would be taken for an absent one, and so for no limit.
func checkTokenBounds(data []byte) error {
	var request struct {
		Limits []map[string]*string `json:"limits"`
	}
	if err := json.Unmarshal(data, &request); err != nil {
		return describeDecodingError(err)
	}
	for index, limit := range request.Limits {
		for _, name := range []string{"per_payment", "daily", "approval_threshold"} {
			if amount := limit[name]; amount != nil && *amount == "" {
				return newFieldProblem(http.StatusUnprocessableEntity, fmt.Sprintf("limits[%d].%s", index, name), "is empty; state an amount, or omit the field for no limit")
			}
		}
	}
	return nil
}

// describeDecodingError names the field. It never quotes a value, which could be a memo.
func describeDecodingError(err error) *client.Problem {
	if refusal, isRefusal := errors.AsType[*client.Problem](err); isRefusal {
		return refusal
	}
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newProblem(http.StatusRequestEntityTooLarge, client.CodeRequestTooLarge, "the body, or one item of it, exceeds %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newRefusal(http.StatusRequestTimeout, client.CodeRequestTimeout, "the body did not arrive within %s, or paused for %s", httpserver.ReadTimeout, bodyIdleTimeout)
	}
	if defect, isProtobuf := errors.AsType[*protobuf.Error](err); isProtobuf {
		return describeProtobufError(defect)
	}
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		problem := newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "invalid JSON at byte %d: %v", syntactic.ByteOffset, syntactic.Err)
		if problem.Field = formatPointer(syntactic.JSONPointer); problem.Field != "" {
			problem.Detail = problem.Field + ": " + problem.Detail
		}
		return problem
	}
	if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic {
		return describeSemanticError(semantic)
	}
	return newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "read the body: %v", err)
}

func describeSemanticError(err *json.SemanticError) *client.Problem {
	field, goType := formatPointer(err.JSONPointer), cmp.Or(err.GoType, reflect.TypeFor[any]())
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	switch {
	case field == "":
		return newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "expected a JSON object")
	case errors.Is(err.Err, json.ErrUnknownName):
		return newFieldProblem(http.StatusBadRequest, field, "unknown field")
	case goType == reflect.TypeFor[time.Time]():
		return withReason("DT01", newFieldProblem(http.StatusBadRequest, field, `expected an RFC 3339 time such as "2030-01-31T12:00:00Z"`))
	case goType == reflect.TypeFor[[]byte]():
		return newFieldProblem(http.StatusBadRequest, field, "expected a base64 string")
	case err.JSONPointer.LastToken() == "amount":
		return withReason("AM12", newFieldProblem(http.StatusBadRequest, field, `expected a decimal string such as "12.50"; a JSON number can lose precision`))
	case goType.Kind() == reflect.String:
		return newFieldProblem(http.StatusBadRequest, field, "expected a string")
	case goType.Kind() == reflect.Slice:
		return newFieldProblem(http.StatusBadRequest, field, "expected a JSON array")
	case goType.Kind() == reflect.Bool:
		return newFieldProblem(http.StatusBadRequest, field, "expected true or false")
	case goType.ConvertibleTo(reflect.TypeFor[int]()):
		return newFieldProblem(http.StatusBadRequest, field, "expected an integer in the range of %s", goType.Kind())
	}
	return newFieldProblem(http.StatusBadRequest, field, "expected a JSON object")
}

func formatPointer(pointer jsontext.Pointer) string {
	const maxFieldLength = 100
	field := strings.ReplaceAll(strings.TrimPrefix(string(pointer), "/"), "/", ".")
	return strings.ToValidUTF8(field[:min(len(field), maxFieldLength)], "?")
}

var bulkReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, chunkSizeBytes) }}

// bulkDecoderPool spares each request the growth of a decoder's buffer.
var bulkDecoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// itemReader fails once it has supplied maxItemBodyBytes for one item, since the decoder would
// buffer a value of any size.
type itemReader struct {
	io.Reader
	itemSizeBytes, maxItemSizeBytes int
}

func (r *itemReader) Read(buffer []byte) (int, error) {
	if r.itemSizeBytes > maxItemBodyBytes {
		return 0, &http.MaxBytesError{Limit: maxItemBodyBytes}
	}
	size, err := r.Reader.Read(buffer)
	r.itemSizeBytes += size
	r.maxItemSizeBytes = max(r.maxItemSizeBytes, r.itemSizeBytes)
	return size, err
}

// decodeBulk streams the list arrayName in the media type of request, and calls visit with each item or its error.
func decodeBulk[T any](writer http.ResponseWriter, request *http.Request, arrayName string, visit func(*T, error)) error {
	if request.ContentLength > maxBulkBodyBytes {
		return describeDecodingError(&http.MaxBytesError{Limit: maxBulkBodyBytes})
	}
	// A protobuf list has no terminator, and a proxy can end an aborted upload as if it were complete.
	if request.ContentLength < 0 && listsProtobuf(request, "Content-Type") {
		return newProblem(http.StatusLengthRequired, client.CodeMalformedRequest, "a protobuf body needs a Content-Length; nothing was submitted")
	}
	memory := getMeteredBody(request)
	buffers := memory.budget.newReservation(request)
	defer buffers.setSize(0)
	receiveBufferBytes := estimateReceiveBufferMemory(request)
	// Most lists of unknown length are far smaller than that estimate.
	if receiveBufferBytes > 0 && request.ContentLength < 0 && memory.prefetch(chunkSizeBytes) {
		receiveBufferBytes = 0
	}
	// The body is unread while the request waits for a CPU permit. The buffers have the priority of a small request.
	if err := buffers.growRequestToSize(min(receiveBufferBytes, maxItemBodyBytes)); err != nil {
		return err
	}
	// The first read waits for that permit, so only an admitted request has read buffers. The next read repeats its error.
	body := http.MaxBytesReader(writer, request.Body, maxBulkBodyBytes)
	var firstByte [1]byte
	firstByteCount, _ := io.ReadFull(body, firstByte[:])
	if err := buffers.growRequestToSize(min(bulkBufferMemoryBytes+receiveBufferBytes, maxItemBodyBytes)); err != nil {
		return err
	}
	var heldBytes int64
	var refusal error
	// After a refusal the body is still read, because an HTTP/1.1 client that is sending would get a connection reset.
	visitWithinBudget := func(item *T, err error) {
		if heldBytes += itemMemoryBytes; refusal == nil {
			refusal = memory.growRequestToSize(heldBytes)
		}
		if refusal == nil {
			visit(item, err)
		}
	}
	buffered := bulkReaderPool.Get().(*bufio.Reader)
	buffered.Reset(io.MultiReader(bytes.NewReader(firstByte[:firstByteCount]), body))
	defer bulkReaderPool.Put(buffered)
	defer buffered.Reset(nil)
	decodeItems := func(body *bufio.Reader, arrayName string, visit func(*T, error)) error {
		return decodeJSONItems(body, arrayName, visit)
	}
	if listsProtobuf(request, "Content-Type") {
		decodeItems = decodeProtobufItems
	}
	err := decodeItems(buffered, arrayName, visitWithinBudget)
	return cmp.Or(err, refusal)
}

// visitItem decodes one item into decoded, which it clears afterwards, so that a request that waits for its next item
// holds none. An item has the size limit of one operation, because its arrays can take 32 times their encoded size.
func visitItem[T any](item []byte, decoded *T, decode func([]byte, any) error, visit func(*T, error)) {
	if len(item) > maxOperationBodyBytes {
		visit(decoded, describeDecodingError(&http.MaxBytesError{Limit: maxOperationBodyBytes}))
	} else if err := decode(item, decoded); err != nil {
		visit(decoded, describeDecodingError(err))
	} else {
		visit(decoded, nil)
	}
	var zero T
	*decoded = zero
}

func newItemCountProblem(arrayName string) *client.Problem {
	problem := newProblem(http.StatusRequestEntityTooLarge, client.CodeRequestTooLarge, "%s: more than %d items", arrayName, client.MaxBulkTransferCount)
	problem.Field = arrayName
	return withReason("AM18", problem)
}

// decodeJSONItems reads an object whose only field is the array arrayName.
func decodeJSONItems[T any](body io.Reader, arrayName string, visit func(*T, error)) error {
	reader := &itemReader{Reader: body}
	decoder := bulkDecoderPool.Get().(*jsontext.Decoder)
	defer func() {
		if reader.maxItemSizeBytes <= chunkSizeBytes { // The next request would not be charged for a larger buffer.
			bulkDecoderPool.Put(decoder)
		}
	}()
	// The outer decoder is lenient so that these two errors fail only their item.
	decoder.Reset(reader, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if err := expectTokens(decoder, arrayName, "{", `"`+arrayName+`"`, "["); err != nil {
		return err
	}
	var decoded T
	for itemCount := 0; decoder.PeekKind() != ']'; itemCount++ {
		item, err := decoder.ReadValue()
		if err != nil {
			return describeDecodingError(err)
		}
		if itemCount == client.MaxBulkTransferCount {
			return newItemCountProblem(arrayName)
		}
		reader.itemSizeBytes = 0
		visitItem(item, &decoded, decodeObject, visit)
	}
	if err := expectTokens(decoder, arrayName, "]", "}"); err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "unexpected data after the JSON object")
	}
	return nil
}

// expectTokens reads the given delimiters and quoted names of a bulk body.
func expectTokens(decoder *jsontext.Decoder, arrayName string, expectedTokens ...string) error {
	for _, expected := range expectedTokens {
		token, err := decoder.ReadToken()
		if err != nil {
			return describeDecodingError(err)
		}
		if byte(token.Kind()) != expected[0] || token.String() != strings.Trim(expected, `"`) {
			field := arrayName
			if token.Kind() == '"' && decoder.StackDepth() == 1 {
				field = formatPointer(decoder.StackPointer())
			}
			return newFieldProblem(http.StatusBadRequest, field, "the body must be an object whose only field is the array %q", arrayName)
		}
	}
	return nil
}
