package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/operationbuilder"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
)

const (
	defaultWaitTimeout = 30 * time.Second
	maxWaitTimeout     = httpserver.MaxWaitTimeout
	defaultPageSize    = 1000
	maxPageSize        = 10_000
)

// parsedQuery is immutable, because requests share it.
type parsedQuery struct {
	url.Values
	rawQuery string
	err      error
}

// lastQuery spares most submissions any parsing, since a client gives all of them the same query.
var lastQuery atomic.Pointer[parsedQuery]

func parseQuery(rawQuery string) *parsedQuery {
	query := lastQuery.Load()
	if query == nil || query.rawQuery != rawQuery {
		query = &parsedQuery{rawQuery: rawQuery}
		query.Values, query.err = url.ParseQuery(rawQuery)
		lastQuery.Store(query)
	}
	return query
}

// queryParser keeps the first error, so that a handler checks once.
type queryParser struct {
	url.Values
	err error
}

// newQueryParser takes a request that has passed route.checkParameters.
func newQueryParser(request *http.Request) queryParser {
	return queryParser{Values: parseQuery(request.URL.RawQuery).Values}
}

func (p *queryParser) rejectParameter(name, expected string) {
	if p.err == nil {
		p.err = newFieldProblem(http.StatusBadRequest, name, "%.70q is not %s", p.Get(name), expected)
	}
}

// checkParameters refuses an unknown or repeated parameter, which would silently select other data,
// skip a wait or disclose a memo.
func (r *route) checkParameters(rawQuery string) error {
	if rawQuery == "" || r.ignoresParameters {
		return nil
	}
	query := parseQuery(rawQuery)
	if query.err != nil {
		return newProblem(http.StatusBadRequest, client.CodeMalformedRequest, "query: %v", query.err)
	}
	knownCount := 0
	for _, parameter := range r.parameters {
		count := len(query.Values[parameter.name])
		if count > 1 {
			return newFieldProblem(http.StatusBadRequest, parameter.name, "the parameter occurs %d times, expected once", count)
		}
		knownCount += count
	}
	if knownCount == len(query.Values) {
		return nil
	}
	var names []string
	values := maps.Clone(query.Values)
	for _, parameter := range r.parameters {
		delete(values, parameter.name)
		names = append(names, parameter.name)
	}
	unknownName := strings.ToValidUTF8(fmt.Sprintf("%.70s", slices.Sorted(maps.Keys(values))[0]), "?")
	return newFieldProblem(http.StatusBadRequest, unknownName, "unknown parameter; this path takes %s", cmp.Or(strings.Join(names, ", "), "none"))
}

func (p *queryParser) parseUint(name string, defaultValue, maxValue uint64) uint64 {
	if p.Get(name) == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(p.Get(name), 10, 64)
	if err != nil || value > maxValue {
		p.rejectParameter(name, "an integer from 0 to "+strconv.FormatUint(maxValue, 10))
	}
	return value
}

// parsePageSize lowers a limit above the maximum, since a short page loses nothing.
func (p *queryParser) parsePageSize() int {
	limit := p.parseUint("limit", defaultPageSize, math.MaxUint64)
	if limit == 0 {
		p.rejectParameter("limit", "a positive integer")
	}
	return int(min(limit, maxPageSize))
}

func (p *queryParser) parseBool(name string) bool {
	value := p.Get(name)
	if value != "" && value != "true" && value != "false" {
		p.rejectParameter(name, "true or false")
	}
	return value == "true"
}

// parseFormat returns the one of alternatives that the parameter format selects, or "" for JSON.
func (p *queryParser) parseFormat(alternatives ...string) string {
	format := p.Get("format")
	if slices.Contains(alternatives, format) {
		return format
	}
	if format != "" && format != "json" {
		p.rejectParameter("format", "json or "+strings.Join(alternatives, " or "))
	}
	return ""
}

// parseTime returns the zero time for an absent parameter.
func (p *queryParser) parseTime(name string) time.Time {
	// A query decodes the unescaped plus sign of a UTC offset as a space.
	instant, err := time.Parse(time.RFC3339, strings.Replace(p.Get(name), " ", "+", 1))
	if err != nil && p.Get(name) != "" {
		p.rejectParameter(name, "an RFC 3339 time such as 2030-01-31T00:00:00Z")
	} else if year := instant.UTC().Year(); year < 0 || year > 9999 { // The response repeats the time in UTC.
		p.rejectParameter(name, "within the years 0 to 9999 in UTC")
	}
	return instant
}

// responseOptions are the parameters of submissions and look-ups.
type responseOptions struct {
	after       protocol.OperationID // outbox.SubmitOptions.After.
	waitTimeout time.Duration        // Zero: respond at once.
	// waitDeadline ends the wait for the decision of a reserved transfer. Zero: do not wait for it.
	waitDeadline time.Time
	omitMemos    bool
}

func parseResponseOptions(request *http.Request) (responseOptions, error) {
	query := newQueryParser(request)
	options := responseOptions{waitTimeout: defaultWaitTimeout, omitMemos: query.parseOmitMemos(request)}
	if text := query.Get("timeout"); text != "" {
		var err error
		if options.waitTimeout, err = time.ParseDuration(text); err != nil || options.waitTimeout < 0 || options.waitTimeout > maxWaitTimeout {
			query.rejectParameter("timeout", "a duration such as 30s, up to "+maxWaitTimeout.String())
		}
	}
	if query.Has("after") {
		var err error
		if options.after, err = operationbuilder.ParseID(query.Get("after")); err != nil || options.after == (protocol.OperationID{}) {
			query.rejectParameter("after", "a UUID other than the nil UUID")
		}
	}
	switch query.Get("wait") {
	case "final":
		options.waitDeadline = time.Now().Add(options.waitTimeout)
	case "reserved":
	case "":
		options.waitTimeout = 0
	default:
		query.rejectParameter("wait", `"final" or "reserved"`)
	}
	return options, query.err
}
