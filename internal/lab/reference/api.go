package reference

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
)

const (
	// minCommonUseCount is the number of routes from which a parameter is described once for all.
	minCommonUseCount = 8
	// baseSchemaName is the schema that several others extend.
	baseSchemaName = "Operation"
	// relaxedSchemaPrefix marks the copy of a schema without its constraints, which responses use.
	relaxedSchemaPrefix = "Received"
)

// The types below are the part of an OpenAPI document that the page shows.
type document struct {
	Info       struct{ Description string }
	Paths      map[string]map[string]operation
	Components struct{ Schemas map[string]schema }
}

type operation struct {
	Summary, Description string
	Security             []struct{ Token []string }
	Parameters           []parameter
	RequestBody          body
	Responses            map[string]body
}

type parameter struct {
	Name, In, Description string
	Required              bool
}

type body struct {
	Content map[string]struct{ Schema schema }
	Headers map[string]struct{ Description string }
}

type schema struct {
	Ref                 string `json:"$ref"`
	Type                any
	Format, Description string
	Pattern             string
	MaxLength, MaxItems int
	Enum, Required      []string
	Items               *schema
	OneOf               []schema
	Properties          map[string]schema
}

type route struct {
	operation
	heading string
}

// RenderAPI returns the overview, routes and schemas of an OpenAPI document.
func RenderAPI(encoded []byte) (string, error) {
	var api document
	if err := json.Unmarshal(encoded, &api); err != nil {
		return "", fmt.Errorf("decode the OpenAPI document: %w", err)
	}
	p := newPage("HTTP API", "the OpenAPI description, whose text is in internal/server/api/openapi.md,")
	p.addBlock("This page is for look-up, and [Payments](../payments.md) explains how to use the API. A node serves the same description as `/openapi.json`.")
	p.addBlock("%s", api.Info.Description)
	p.addRoutes(listRoutes(api))
	p.addSchemas(api.Components.Schemas)
	return p.String(), nil
}

func listRoutes(api document) (routes []route) {
	for _, routePath := range slices.Sorted(maps.Keys(api.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(api.Paths[routePath])) {
			routes = append(routes, route{api.Paths[routePath][method], strings.ToUpper(method) + " " + routePath})
		}
	}
	return routes
}

func (p *page) addRoutes(routes []route) {
	useCounts := map[parameter]int{}
	var indexRows, commonRows [][]string
	for _, route := range routes {
		scope := "no token"
		if len(route.Security) > 0 {
			scope = formatCode(route.Security[0].Token[0])
		}
		indexRows = append(indexRows, []string{formatLink(formatCode(route.heading), route.heading), scope, route.Summary})
		for _, parameter := range route.Parameters {
			if useCounts[parameter]++; useCounts[parameter] == minCommonUseCount {
				commonRows = append(commonRows, []string{formatCode(parameter.Name), parameter.Description})
			}
		}
	}
	p.addBlock("## Common parameters")
	p.addTable([]string{"Parameter", "Meaning"}, commonRows)
	p.addBlock("## Routes")
	p.addTable([]string{"Route", "Scope", "Purpose"}, indexRows)
	for _, route := range routes {
		p.addRoute(route, useCounts)
	}
}

func (p *page) addRoute(route route, useCounts map[parameter]int) {
	p.addBlock("### %s", route.heading)
	p.addBlock("%s.", route.Summary)
	p.addBlock("%s", route.Description)
	var commonNames, items []string
	var rows [][]string
	for _, parameter := range route.Parameters {
		name := formatCode(parameter.Name)
		switch {
		case parameter.In == "path":
		case useCounts[parameter] >= minCommonUseCount:
			commonNames = append(commonNames, name)
		case parameter.In == "header":
			rows = append(rows, []string{name + " (header)", parameter.Description})
		case parameter.Required:
			rows = append(rows, []string{name + " (required)", parameter.Description})
		default:
			rows = append(rows, []string{name, parameter.Description})
		}
	}
	response := route.Responses["200"]
	addItem := func(label, text string) {
		if text != "" {
			items = append(items, "- "+label+": "+text)
		}
	}
	addItem("Request", formatContent(route.RequestBody))
	addItem("Response", formatContent(response))
	for _, name := range slices.Sorted(maps.Keys(response.Headers)) {
		if name != client.LedgerSizeHeader { // The common parameters describe it.
			addItem("Response header "+formatCode(name), response.Headers[name].Description)
		}
	}
	addItem(formatLink("Common parameters", "Common parameters"), strings.Join(commonNames, ", "))
	p.addBlock("%s", strings.Join(items, "\n"))
	p.addTable([]string{"Parameter", "Meaning"}, rows)
}

func formatContent(message body) string {
	var forms []string
	for _, mediaType := range slices.Sorted(maps.Keys(message.Content)) {
		switch content := message.Content[mediaType].Schema; {
		case mediaType == "application/json":
			forms = append(forms, formatType(content))
		case content.Type == "string":
			forms = append(forms, formatCode(mediaType))
		default:
			forms = append(forms, formatCode(mediaType)+" of "+formatType(content))
		}
	}
	return strings.Join(forms, ", or ")
}

func formatType(value schema) string {
	var alternatives []string
	for _, alternative := range value.OneOf {
		alternatives = append(alternatives, formatType(alternative))
	}
	for _, constant := range value.Enum {
		alternatives = append(alternatives, formatCode(constant))
	}
	switch {
	case value.Ref != "":
		name := strings.TrimPrefix(path.Base(value.Ref), relaxedSchemaPrefix)
		return formatLink(name, name+" object")
	case value.Items != nil:
		return "array of " + formatType(*value.Items)
	case len(alternatives) > 0:
		return strings.Join(alternatives, ", ")
	case value.Format == "date-time":
		return "time"
	case value.Type == nil:
		return "any"
	}
	if types, isNullable := value.Type.([]any); isNullable {
		return fmt.Sprint(types[0]) // The other type is null.
	}
	return fmt.Sprint(value.Type)
}

func formatMeaning(field schema) string {
	meaning := field.Description
	if limit := cmp.Or(field.MaxLength, field.MaxItems); limit > 0 {
		meaning += fmt.Sprintf(" The maximum length is %d.", limit)
	}
	if field.Pattern != "" {
		meaning += " It matches " + formatCode(field.Pattern) + "."
	}
	return strings.TrimSpace(meaning)
}

func (p *page) addSchemas(schemas map[string]schema) {
	p.addBlock("## Objects")
	p.addBlock("Fields in **bold** are required. Responses may gain fields, and their party data need not meet the stated lengths and patterns.")
	baseFields := schemas[baseSchemaName].Properties
	for _, name := range slices.Sorted(maps.Keys(schemas)) {
		if strings.HasPrefix(name, relaxedSchemaPrefix) {
			continue
		}
		p.addBlock("### %s object", name)
		fields := maps.Clone(schemas[name].Properties)
		maps.DeleteFunc(fields, func(field string, _ schema) bool { _, isInBase := baseFields[field]; return isInBase })
		if name != baseSchemaName && len(fields)+len(baseFields) == len(schemas[name].Properties) {
			p.addBlock("It has the fields of %s, and these.", formatLink(baseSchemaName, baseSchemaName+" object"))
		} else {
			fields = schemas[name].Properties
		}
		var rows [][]string
		for _, field := range slices.Sorted(maps.Keys(fields)) {
			label := formatCode(field)
			if slices.Contains(schemas[name].Required, field) {
				label = "**" + label + "**"
			}
			rows = append(rows, []string{label, formatType(fields[field]), formatMeaning(fields[field])})
		}
		p.addTable([]string{"Field", "Type", "Meaning"}, rows)
	}
}
