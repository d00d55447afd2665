package apitest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/lindqvist-cooperative/ledger/internal/server/api"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

// maxCheckedBodyBytes bounds the time and memory of the check of every response. A larger JSON body has only its status and media type checked.
const maxCheckedBodyBytes = 256 << 10

// contract holds the schemas of the OpenAPI description by route pattern, status and media type.
type contract map[string]map[string]map[string]*jsonschema.Schema

// loadContract forbids undeclared fields, which the description permits only for the sake of later releases.
var loadContract = sync.OnceValues(func() (contract, error) {
	encoded, err := api.DescribeAPI()
	if err != nil {
		return nil, err
	}
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	getObject := func(parent any, name string) map[string]any {
		object, _ := parent.(map[string]any)[name].(map[string]any)
		return object
	}
	for _, schema := range getObject(getObject(document, "components"), "schemas") {
		schema.(map[string]any)["additionalProperties"] = false
	}
	compiler, schemas, escaper := jsonschema.NewCompiler(), contract{}, strings.NewReplacer("/", "~1")
	compiler.AssertFormat()
	errs := []error{compiler.AddResource("urn:openapi", document)}
	for path, operations := range getObject(document, "paths") {
		for method, operation := range operations.(map[string]any) {
			pattern := strings.ToUpper(method) + " " + path
			schemas[pattern] = map[string]map[string]*jsonschema.Schema{}
			for status, response := range getObject(operation, "responses") {
				schemas[pattern][status] = map[string]*jsonschema.Schema{}
				for mediaType := range getObject(response, "content") {
					schemas[pattern][status][mediaType], err = compiler.Compile(
						fmt.Sprintf("urn:openapi#/paths/%s/%s/responses/%s/content/%s/schema", escaper.Replace(path), method, status, escaper.Replace(mediaType)))
					errs = append(errs, err)
				}
			}
		}
	}
	return schemas, errors.Join(errs...)
})

// CheckResponse returns how a response of the route with pattern contradicts the OpenAPI description.
func CheckResponse(pattern string, status int, contentType string, body []byte) error {
	return checkResponse(pattern, status, contentType, body, true)
}

func checkResponse(pattern string, status int, contentType string, body []byte, isComplete bool) error {
	schemas, err := loadContract()
	if err != nil || schemas[pattern] == nil { // The console, the description itself and unknown paths have no route.
		return err
	}
	mediaType, _, _ := mime.ParseMediaType(contentType)
	statusName := strconv.Itoa(status)
	if status >= http.StatusBadRequest {
		statusName = "default"
	}
	schema := schemas[pattern][statusName][mediaType]
	if schema == nil {
		return fmt.Errorf("%s does not declare the status %d with the media type %q", pattern, status, mediaType)
	}
	for _, encoded := range splitJSONValues(mediaType, body, isComplete) {
		value, err := jsonschema.UnmarshalJSON(bytes.NewReader(encoded))
		if err == nil {
			err = schema.Validate(value)
		}
		if err != nil {
			return fmt.Errorf("%s responded with %.1000s: %w", pattern, encoded, err)
		}
	}
	return nil
}

// splitJSONValues omits the incomplete last line of a stream.
func splitJSONValues(mediaType string, body []byte, isComplete bool) (values [][]byte) {
	if isComplete && (strings.HasSuffix(mediaType, "/json") || strings.HasSuffix(mediaType, "+json")) {
		return [][]byte{body}
	}
	if prefix, isStream := map[string]string{"text/event-stream": "data:", "application/x-ndjson": ""}[mediaType]; isStream {
		for line := range bytes.Lines(body) {
			if value, isValue := bytes.CutPrefix(line, []byte(prefix)); isValue && bytes.HasSuffix(value, []byte("\n")) && len(bytes.TrimSpace(value)) > 0 {
				values = append(values, value)
			}
		}
	}
	return values
}

type responseRecorder struct {
	http.ResponseWriter
	status    int
	body      []byte
	isAborted bool
}

func (r *responseRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *responseRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *responseRecorder) Write(data []byte) (int, error) {
	r.body = append(r.body, data[:min(len(data), maxCheckedBodyBytes-len(r.body))]...)
	sizeBytes, err := r.ResponseWriter.Write(data)
	r.isAborted = r.isAborted || err != nil
	return sizeBytes, err
}

// checkResponses makes the test fail if a response of handler contradicts the OpenAPI description.
func (l *Ledger) checkResponses(handler *api.Handler) {
	router := handler.Handler
	handler.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		bounded := httpserver.WrapWriter(writer, request) // The handler needs this type, so the recorder is below it.
		recorder := &responseRecorder{ResponseWriter: bounded.ResponseWriter}
		bounded.ResponseWriter = recorder
		router.ServeHTTP(bounded, request)
		if recorder.isAborted || (recorder.status == 0 && len(recorder.body) == 0) {
			return
		}
		isComplete := len(recorder.body) < maxCheckedBodyBytes && request.Method != http.MethodHead
		if err := checkResponse(request.Pattern, cmp.Or(recorder.status, http.StatusOK), writer.Header().Get("Content-Type"), recorder.body, isComplete); err != nil {
			l.t.Errorf("a response contradicts the OpenAPI description: %v", err)
		}
	})
}
