package api

import (
	"encoding/json"
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

const securitySchemeName = "token"

var pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)

var problemHeaders = []headerField{
	{"Retry-After", huma.TypeInteger, "The seconds after which to repeat a retryable request."},
	{"WWW-Authenticate", huma.TypeString, "With status 401: `Bearer`."},
}

// getSchemaName qualifies the types outside package client, some of which have the name of a type in it.
func getSchemaName(schemaType reflect.Type, hint string) string {
	name := huma.DefaultSchemaNamer(schemaType, hint)
	if schemaType.Kind() == reflect.Pointer {
		schemaType = schemaType.Elem()
	}
	switch schemaType.PkgPath() {
	case reflect.TypeFor[receiptbuilder.Document]().PkgPath():
		return "Receipt" + name
	case reflect.TypeFor[protocol.Member]().PkgPath():
		return "Protocol" + name
	}
	return name
}

func describeHeaders(fields []headerField) map[string]*huma.Header {
	headers := map[string]*huma.Header{}
	for _, field := range fields {
		headers[field.name] = &huma.Header{Description: field.description, Schema: &huma.Schema{Type: field.schemaType}}
	}
	return headers
}

func newOpenAPIConfig() huma.Config {
	return huma.Config{Formats: huma.DefaultFormats, OpenAPI: &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{
			Title:       "Lindqvist ledger API",
			Version:     "1",
			Description: "Amounts are decimal strings. Repeating a request never pays twice. An error never means that a payment failed.",
		},
		Components: &huma.Components{
			Schemas:         huma.NewMapRegistry("#/components/schemas/", getSchemaName),
			SecuritySchemes: map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}},
		},
	}}
}

// buildOpenAPI adds routes to document and encodes it.
func buildOpenAPI(document *huma.OpenAPI, routes []route) ([]byte, error) {
	for _, route := range routes {
		document.AddOperation(describeRoute(document.Components.Schemas, route))
	}
	// Responses may gain fields, which must not break generated clients. Requests stay strict.
	for name, schema := range document.Components.Schemas.Map() {
		if !strings.HasSuffix(name, "Request") && name != "ExchangeOffer" && name != "SignedBatch" {
			schema.AdditionalProperties = nil
		}
	}
	// A result has either an operation's fields or an error.
	document.Components.Schemas.Map()["Result"].Required = nil
	return json.Marshal(document)
}

func describeRoute(registry huma.Registry, route route) *huma.Operation {
	describeContent := func(mediaType string, example any) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType: {Schema: registry.Schema(reflect.TypeOf(example), true, "")}}
	}
	content := map[string]*huma.MediaType{}
	if route.response != nil {
		content = describeContent("application/json", route.response)
	}
	if route.textMediaType != "" {
		content[route.textMediaType] = &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString}}
	}
	operation := &huma.Operation{
		OperationID: route.id, Method: route.method, Path: route.path, Summary: route.summary,
		Responses: map[string]*huma.Response{
			"200":     {Description: http.StatusText(http.StatusOK), Headers: describeHeaders(route.responseHeaders), Content: content},
			"default": {Description: "An RFC 9457 problem.", Headers: describeHeaders(problemHeaders), Content: describeContent(problemContentType[0], client.Problem{})},
		},
	}
	if _, isOperation := route.response.(client.Operation); (isOperation || route.textMediaType != "") && route.method == http.MethodPost {
		operation.Responses["202"] = &huma.Response{Description: "Accepted, and not terminal yet.", Content: content}
	}
	if route.eventData != nil {
		operation.Responses["200"].Content = describeContent(eventContentType[0], route.eventData)
	}
	if route.lineData != nil {
		operation.Responses["200"].Content = describeContent(jsonLinesContentType[0], route.lineData)
	}
	if route.request != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: describeContent("application/json", route.request)}
	} else if route.method == http.MethodPost && route.textMediaType != "" {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: content}
	}
	if strings.HasPrefix(route.path, "/v1") {
		operation.Security = []map[string][]string{{securitySchemeName: {string(route.scope)}}}
	}
	for _, match := range pathParameterPattern.FindAllStringSubmatch(route.path, -1) {
		operation.Parameters = append(operation.Parameters, &huma.Param{Name: match[1], In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeString}})
	}
	for _, parameter := range route.parameters {
		operation.Parameters = append(operation.Parameters, &huma.Param{Name: parameter.name, In: "query",
			Required: parameter.name == route.requiredParameter, Description: parameter.description, Schema: &huma.Schema{Type: parameter.schemaType}})
	}
	for _, field := range route.requestHeaders {
		operation.Parameters = append(operation.Parameters,
			&huma.Param{Name: field.name, In: "header", Description: field.description, Schema: &huma.Schema{Type: field.schemaType}})
	}
	return operation
}
