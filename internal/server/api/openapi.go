package api

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protobuf"
)

const (
	securitySchemeName = "token"
	schemaPrefix       = "#/components/schemas/"
)

var pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)

// descriptionText has one top-level Markdown section for the whole API, and one for each route that needs more than its summary.
// The heading of a route's section is its id.
//
//go:embed openapi.md
var descriptionText string

const overviewHeading = "overview"

// parseDescriptions maps each top-level heading of descriptionText to its section.
func parseDescriptions() map[string]string {
	descriptions := map[string]string{}
	for _, section := range strings.Split("\n"+descriptionText, "\n# ")[1:] {
		heading, body, _ := strings.Cut(section, "\n")
		descriptions[heading] = strings.TrimSpace(body)
	}
	return descriptions
}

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
		Info:    &huma.Info{Title: "Lindqvist ledger API", Version: "1"},
		Components: &huma.Components{
			Schemas:         huma.NewMapRegistry(schemaPrefix, getSchemaName),
			SecuritySchemes: map[string]*huma.SecurityScheme{securitySchemeName: {Type: "http", Scheme: "bearer"}},
		},
	}}
}

// StartEvent is the data of a client.EventStart, which has no operation.
type StartEvent struct {
	Event  client.EventType `json:"event" enum:"start"`
	Cursor string           `json:"cursor" doc:"Resumes the stream after this event."`
}

// DescribeAPI returns the OpenAPI description.
func DescribeAPI() ([]byte, error) {
	document, descriptions := newOpenAPIConfig().OpenAPI, parseDescriptions()
	document.Info.Description = descriptions[overviewHeading]
	delete(descriptions, overviewHeading)
	for _, route := range new(server).listRoutes() {
		operation := describeRoute(document.Components.Schemas, route)
		operation.Description = descriptions[route.id]
		delete(descriptions, route.id)
		document.AddOperation(operation)
	}
	if len(descriptions) > 0 {
		return nil, fmt.Errorf("the headings %q of openapi.md are not route IDs", slices.Sorted(maps.Keys(descriptions)))
	}
	received := map[string]*huma.Schema{}
	// Responses may gain fields, which must not break generated clients. Requests stay strict.
	for name, schema := range document.Components.Schemas.Map() {
		if !strings.HasSuffix(name, "Request") && name != "ExchangeOffer" && name != "SignedBatch" {
			schema.AdditionalProperties = nil
			if payment := schema.Properties["payment"]; payment != nil {
				schema.Properties["payment"] = relaxSchema(document.Components.Schemas, payment, received)
			}
		}
	}
	maps.Copy(document.Components.Schemas.Map(), received)
	// A result has either an operation's fields or an error.
	document.Components.Schemas.Map()["Result"].Required = nil
	// huma ignores the option "string" of a JSON tag.
	for name, field := range map[string]string{"OriginalProof": "returned_minor_units", "ProtocolIssuer": "cap_minor_units"} {
		properties := document.Components.Schemas.Map()[name].Properties
		properties[field] = &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]+$", Description: properties[field].Description}
	}
	// The types of an exchange embed that of a transfer.
	for _, name := range []string{"ExchangeRequest", "ExchangeOffer"} {
		delete(document.Components.Schemas.Map()[name].Properties, "payment")
		delete(document.Components.Schemas.Map()[name].Properties, "duplicate_check")
	}
	return json.Marshal(document)
}

// relaxSchema returns schema without its constraints on values, and adds such copies of the schemas that it refers to to received.
// A response has the payment details of any memo that decodes, which its sender need not have validated.
func relaxSchema(registry huma.Registry, schema *huma.Schema, received map[string]*huma.Schema) *huma.Schema {
	relaxed := &huma.Schema{Type: schema.Type, Nullable: schema.Nullable, Description: schema.Description, Required: schema.Required}
	if schema.Ref != "" {
		name := "Received" + strings.TrimPrefix(schema.Ref, schemaPrefix)
		received[name], relaxed.Ref = relaxSchema(registry, registry.SchemaFromRef(schema.Ref), received), schemaPrefix+name
	}
	if schema.Items != nil {
		relaxed.Items = relaxSchema(registry, schema.Items, received)
	}
	if schema.Properties != nil {
		relaxed.Properties = map[string]*huma.Schema{}
	}
	for name, property := range schema.Properties {
		relaxed.Properties[name] = relaxSchema(registry, property, received)
	}
	return relaxed
}

func describeProtobufBody(message any) *huma.MediaType {
	description := "The message lindqvist.v1." + reflect.TypeOf(message).Name() + " of " + protobufSchemaPath + "."
	return &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString, Format: "binary", Description: description}}
}

func describeRoute(registry huma.Registry, route route) *huma.Operation {
	describeContent := func(mediaType string, example any) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType: {Schema: registry.Schema(reflect.TypeOf(example), true, "")}}
	}
	content := map[string]*huma.MediaType{}
	if route.response != nil {
		content = describeContent("application/json", route.response)
	}
	for _, mediaType := range route.otherMediaTypes {
		content[mediaType] = &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString}}
	}
	headers := route.responseHeaders
	if route.hasLedgerSizeHeader() {
		headers = append(slices.Clip(headers), ledgerSizeHeader)
	}
	operation := &huma.Operation{
		OperationID: route.id, Method: route.method, Path: route.path, Summary: route.summary,
		Responses: map[string]*huma.Response{
			"200":     {Description: http.StatusText(http.StatusOK), Headers: describeHeaders(headers), Content: content},
			"default": {Description: "An RFC 9457 problem.", Headers: describeHeaders(problemHeaders), Content: describeContent(problemContentType[0], client.Problem{})},
		},
	}
	if _, isOperation := route.response.(client.Operation); (isOperation || len(route.otherMediaTypes) > 0) && route.method == http.MethodPost {
		operation.Responses["202"] = &huma.Response{Description: "Accepted, and not terminal yet.", Content: content}
	}
	if route.eventData != nil {
		operation.Responses["200"].Content = map[string]*huma.MediaType{eventContentType[0]: {Schema: &huma.Schema{OneOf: []*huma.Schema{
			registry.Schema(reflect.TypeOf(route.eventData), true, ""), registry.Schema(reflect.TypeFor[StartEvent](), true, ""),
		}}}}
	}
	if route.lineData != nil {
		operation.Responses["200"].Content = describeContent(jsonLinesContentType[0], route.lineData)
	}
	if route.request != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: describeContent("application/json", route.request)}
	} else if route.method == http.MethodPost && len(route.otherMediaTypes) > 0 {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: content}
	}
	if route.hasProtobufRequest {
		operation.RequestBody.Content[protobuf.MediaType] = describeProtobufBody(route.request)
	}
	if route.protobufResponse != nil {
		operation.Responses["200"].Content[protobuf.MediaType] = describeProtobufBody(route.protobufResponse)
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
