package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

const protobufSchemaPath = "/api.proto"

var protobufContentType = []string{protobuf.MediaType}

// IndexedResults is the protobuf response of a route that ends in /concurrent.
type IndexedResults struct {
	Results []client.IndexedResult `json:"results" proto:"1" doc:"Each is sent as soon as it is ready."`
}

// EventStream is the protobuf response of /v1/events.
type EventStream struct {
	Messages []client.EventMessage `json:"messages" proto:"1" doc:"The stream has no end, so decode one element at a time."`
}

// StatementResponse is the protobuf response of a statement. The length of its field reveals a truncation.
type StatementResponse struct {
	Statement client.Statement `json:"statement" proto:"1"`
}

// IDListResponse is the protobuf response of /v1/transfers/known.
type IDListResponse struct {
	List client.IDList `json:"list" proto:"1"`
}

// DescribeProtobuf returns the .proto file of the bodies.
func DescribeProtobuf() string {
	bodies := []any{client.BulkRequest{}, client.BulkAcceptanceRequest{}, client.BulkRefusalRequest{},
		client.Results{}, IndexedResults{}, EventStream{}, StatementResponse{}, IDListResponse{}}
	return "// The bodies with the media type " + protobuf.MediaType + ". Each field means what its JSON field means.\n" +
		"syntax = \"proto3\";\n\npackage lindqvist.v1;\n\nimport \"google/protobuf/timestamp.proto\";\n" + protobuf.DescribeMessages(bodies...)
}

func getProtobufSchema(writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, http.StatusOK, []string{"text/plain; charset=utf-8"}, []byte(DescribeProtobuf()))
	return nil
}

// listsProtobuf reports whether the first media type in the header with name is protobuf.
func listsProtobuf(request *http.Request, name string) bool {
	first, _, _ := strings.Cut(request.Header.Get(name), ",")
	mediaType, _, _ := strings.Cut(first, ";")
	return strings.EqualFold(strings.TrimSpace(mediaType), protobuf.MediaType)
}

// newNegotiatedStream is newResponseStream for a route that responds in protobuf if request prefers that to contentType.
func newNegotiatedStream(writer http.ResponseWriter, request *http.Request, contentType []string) *responseStream {
	if !listsProtobuf(request, "Accept") {
		return newResponseStream(writer, contentType)
	}
	stream := newResponseStream(writer, protobufContentType)
	stream.isProtobuf = true
	return stream
}

// encodeNegotiated appends document to buffer as JSON or, if request prefers that, as a protobuf list with one item.
func encodeNegotiated(buffer *bytes.Buffer, request *http.Request, document any) (contentType []string, _ error) {
	stream := responseStream{Buffer: buffer}
	if listsProtobuf(request, "Accept") {
		stream.appendProtobufItem(document)
		return protobufContentType, stream.err
	}
	stream.appendJSON(document)
	stream.WriteByte('\n')
	return jsonContentType, stream.err
}

// appendProtobufItem is appendJSON for one element of a protobuf list.
func (s *responseStream) appendProtobufItem(item any) {
	if s.err == nil {
		var encoded []byte
		encoded, s.err = protobuf.AppendItem(s.AvailableBuffer(), item)
		s.Write(encoded)
	}
}

// decodeProtobufItems is decodeJSONItems for a protobuf list.
func decodeProtobufItems[T any](body *bufio.Reader, arrayName string, visit func(*T, error)) error {
	reader := protobuf.ListReader{Source: body, MaxItemSizeBytes: maxItemBodyBytes}
	var decoded T
	for itemCount := 0; ; itemCount++ {
		item, err := reader.ReadItem()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, protobuf.ErrNotList):
			return newFieldProblem(http.StatusBadRequest, arrayName, "%v", err)
		case errors.Is(err, protobuf.ErrItemTooLarge):
			return describeDecodingError(&http.MaxBytesError{Limit: maxItemBodyBytes})
		case err != nil:
			return describeDecodingError(err)
		case itemCount == client.MaxBulkTransferCount:
			return newItemCountProblem(arrayName)
		}
		visitItem(item, &decoded, protobuf.DecodeRequest, visit)
	}
}

// describeProtobufError gives each defect the code and reason that it has in JSON.
func describeProtobufError(err *protobuf.Error) *client.Problem {
	problem := newFieldProblem(http.StatusBadRequest, err.Field, "%v", err.Cause)
	switch {
	case errors.Is(err, protobuf.ErrInvalidTime):
		return withReason("DT01", problem)
	case errors.Is(err, protobuf.ErrWrongType) && strings.HasSuffix("."+err.Field, ".amount"):
		return withReason("AM12", problem)
	case errors.Is(err, protobuf.ErrWrongType), errors.Is(err, protobuf.ErrUnknownField):
		return problem
	}
	problem = newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "invalid protobuf: %v", err)
	problem.Field = err.Field
	return problem
}
