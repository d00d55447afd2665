package api

import (
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/receiptbuilder"
)

// route is one operation of the API with its OpenAPI description.
type route struct {
	id, method, path, summary string
	handle                    handlerFunc
	class                     requestClass
	scope                     client.Scope // What a token needs for a path under /v1.
	// parameters are all that the route accepts, unless ignoresParameters.
	parameters        []queryParameter
	ignoresParameters bool
	// requiredParameter and the headers are for the OpenAPI document. The handler checks, reads and sets them.
	requiredParameter               string
	requestHeaders, responseHeaders []headerField
	// refusesHead is set where a GET has an effect or never ends.
	refusesHead bool
	// isSearch is set where a POST only reads the ledger.
	isSearch bool
	// request, response, eventData and lineData are zero values of the JSON types, or nil.
	request, response, eventData, lineData any
	// hasProtobufRequest means that request has a protobuf form. protobufResponse is the zero value of that of the response, or nil.
	hasProtobufRequest bool
	protobufResponse   any
	otherMediaTypes    []string // Of the responses that are not JSON.
}

type queryParameter struct{ name, schemaType, description string }

type headerField queryParameter

var (
	omitMemosParameter = queryParameter{"omit_memos", huma.TypeBoolean, "Leaves memos out of the response."}
	limitParameter     = queryParameter{"limit", huma.TypeInteger, "Entries per page: 1,000 by default and at most 10,000."}
	responseParameters = []queryParameter{
		{"wait", huma.TypeString, "`final` holds the response until the status is terminal or the timeout passes. `reserved` also ends the wait at that status."},
		{"timeout", huma.TypeString, "The longest wait: 30s by default and at most 10m."},
		omitMemosParameter,
	}
)

func (s *server) listRoutes() []route {
	return s.addMinLedgerSize(slices.Concat(
		withScope(client.ScopeSubmit, s.listSubmissionRoutes()...),
		withScope(client.ScopeSubmit, s.listAcceptanceRoutes()...),
		withScope(client.ScopeSubmit, s.listBulkRoutes()...),
		withScope(client.ScopeSubmit, s.listNoteRoutes()...),
		withScope(client.ScopeRead, s.listLedgerRoutes()...),
		withScope(client.ScopeRead, s.listGovernanceRoutes()...),
		withScope(client.ScopeRead, s.listNodeRoutes()...),
		withScope(client.ScopeRead, s.listListingRoutes()...),
		withScope(client.ScopeRead, s.newKeyedDigestRoute()),
		withScope(client.ScopeSubmit, s.newEqualPaymentsRoute()),
		withScope(client.ScopeSubmit, s.newEqualReturnsRoute()),
		s.listMessageRoutes(),
		s.listOperatorRoutes(),
		s.listTokenRoutes(),
	))
}

func newSubmissionRoute(id, path, summary string, handle handlerFunc, request, response any) route {
	return route{id: id, method: http.MethodPost, path: path, summary: summary, handle: handle, parameters: responseParameters, request: request, response: response}
}

func (s *server) listSubmissionRoutes() []route {
	return []route{
		newSubmissionRoute("submitTransfer", "/v1/transfers", "Pay from an account of this node's member",
			s.submitTransfer, client.TransferRequest{}, client.Operation{}),
		{id: "submitBatch", method: http.MethodPost, path: "/v1/batches", summary: "Submit a batch that any member signed",
			handle: s.submitBatch, request: client.SignedBatch{}, response: client.Results{}, protobufResponse: client.Results{}, parameters: append([]queryParameter{
				{"not_sent_before", huma.TypeString, "Ignored. A node that lacks the member's older IDs takes the time from a UUID of version 7."},
			}, responseParameters...)},
		newSubmissionRoute("cancelOperation", "/v1/cancellations", "Make an ID of this node's member unpaid forever, unless it has an outcome already",
			s.cancelOperation, client.CancellationRequest{}, client.Operation{}),
		newSubmissionRoute("openAccount", "/v1/accounts", "Open an account",
			s.openAccount, client.OpenAccountRequest{}, client.Operation{}),
		newSubmissionRoute("issueMoney", "/v1/issuances", "Issue money within this member's cap",
			s.issueMoney, client.IssueRequest{}, client.Operation{}),
		newSubmissionRoute("redeemMoney", "/v1/redemptions", "Redeem money as its issuer",
			s.redeemMoney, client.RedeemRequest{}, client.Operation{}),
		newSubmissionRoute("submitExchange", "/v1/exchanges", "Exchange two amounts atomically",
			s.submitExchange, client.ExchangeRequest{}, client.Operation{}),
		{id: "signCounterLeg", method: http.MethodPost, path: "/v1/exchanges/counter-legs", summary: "Agree to an exchange as its creditor",
			handle: s.signCounterLeg, request: client.ExchangeOffer{}, response: client.CounterLeg{}},
	}
}

func (s *server) listLedgerRoutes() []route {
	return []route{
		{id: "getTransfer", method: http.MethodGet, path: "/v1/transfers/{debtor}/{id}", summary: "Look up a transfer or another operation",
			responseHeaders: []headerField{{"Transfer-Status", huma.TypeString, "With format=pacs.008: `final` or `reserved`."}},
			handle:          s.getTransfer, response: client.Operation{}, otherMediaTypes: xmlContentType,
			parameters: append([]queryParameter{{"format", huma.TypeString, "`json`, or `pacs.008` for a final or reserved transfer."}}, responseParameters...)},
		{id: "filterKnownIDs", method: http.MethodGet, path: "/v1/transfers/known", summary: "Remove from a list of the member's IDs those whose look-up gives 404",
			handle: s.filterKnownIDs, requiredParameter: "ids", response: client.IDList{}, protobufResponse: IDListResponse{}, parameters: []queryParameter{
				{"ids", huma.TypeString, "Up to 150 IDs, separated by commas."},
				{"include_operations", huma.TypeBoolean, "Adds the result of each successful look-up."}, omitMemosParameter,
				{"include_other_nodes", huma.TypeBoolean, "Also keeps the IDs that another node of the member has stored, and all of them unless every such node responds within 2 s."},
			}},
		{id: "getReceipt", method: http.MethodGet, path: "/v1/transfers/{debtor}/{id}/receipt", summary: "Get a receipt that verifies offline",
			handle: s.getReceipt, response: receiptbuilder.Document{}, parameters: append([]queryParameter{
				{"position", huma.TypeInteger, "Selects an entry of an ID that was retried before protocol version 4. The default is its outcome."},
			}, responseParameters...)},
		{id: "readAcceptedOffers", method: http.MethodGet, path: "/v1/exchanges/counter-legs", summary: "List the offers whose counter leg this node has signed",
			handle: s.readAcceptedOffers, class: classHistory, response: client.OfferPage{}, parameters: []queryParameter{
				{"cursor", huma.TypeString, "The next_cursor of the previous page."}, limitParameter,
			}},
		{id: "readLedger", method: http.MethodGet, path: "/v1/ledger", summary: "Read final entries in order",
			handle: s.readLedger, class: classHistory, response: client.LedgerPage{}, otherMediaTypes: binaryContentType, parameters: []queryParameter{
				{"from", huma.TypeInteger, "The first position."}, limitParameter, omitMemosParameter,
				{"include_encoding", huma.TypeBoolean, "Adds each operation's binary encoding."},
				{"format", huma.TypeString, "`json`, or `binary` for the entries alone, encoded as in an audit export."},
			}},
		{id: "getConsistencyProof", method: http.MethodGet, path: "/v1/ledger/consistency", summary: "Prove that one final prefix extends another",
			handle: s.getConsistencyProof, requiredParameter: "old_size", class: classHistory, response: client.ConsistencyProof{}, parameters: []queryParameter{
				{"old_size", huma.TypeInteger, "The earlier ledger size."},
				{"new_size", huma.TypeInteger, "The later ledger size; the latest by default."},
			}},
		{id: "getAccount", method: http.MethodGet, path: "/v1/accounts/{member}/{account}", summary: "Get an account's balances",
			handle: s.getAccount, response: client.Account{}},
		{id: "readStatement", method: http.MethodGet, path: "/v1/accounts/{member}/{account}/statement", summary: "Read a statement of an account of this node's member",
			responseHeaders: []headerField{
				{"Next-Cursor", huma.TypeString, "With format=csv: the cursor of the next page, if there is one."},
				{"Checkpoint-Ledger-Size", huma.TypeInteger, "With format=csv: the ledger size of the statement's checkpoint."},
				{"Checkpoint-Is-Current", huma.TypeBoolean, "With format=csv: whether that checkpoint is current."},
				{"Period-Is-Closed", huma.TypeBoolean, "With format=csv: whether the period can gain no more entries."},
			},
			handle: s.readStatement, class: classHistory, response: client.Statement{}, protobufResponse: StatementResponse{}, otherMediaTypes: []string{"text/csv", xmlContentType[0]}, parameters: []queryParameter{
				{"from", huma.TypeString, "The first ledger time, in RFC 3339."},
				{"to", huma.TypeString, "The ledger time before which the statement ends."},
				{"cursor", huma.TypeString, "The previous page's next_cursor."}, limitParameter, omitMemosParameter,
				{"format", huma.TypeString, "`json`, `csv` or `camt.053`. With CSV, the Next-Cursor header holds the cursor. A camt.053 is XML and has the whole period."},
			}},
		{id: "streamEvents", method: http.MethodGet, path: "/v1/events", summary: "Stream a member's events as server-sent events",
			requestHeaders: []headerField{{"Last-Event-ID", huma.TypeString, "The ID of the event after which the stream resumes."}},
			handle:         s.streamEvents, class: classEvents, refusesHead: true, eventData: client.Event{}, protobufResponse: EventStream{}, parameters: []queryParameter{
				{"cursor", huma.TypeString, "An event ID, or `latest`. The Last-Event-ID header overrides it. By default the stream starts at position 0."},
				{"member", huma.TypeString, "This node's member by default."},
				{"include_tentative", huma.TypeBoolean, "Adds tentative events and their reversals."}, omitMemosParameter,
			}},
	}
}

func (s *server) listNodeRoutes() []route {
	return []route{
		{id: "getStatus", method: http.MethodGet, path: "/v1/status", summary: "Get the node's state", handle: s.getStatus, response: client.StatusReport{}},
		{id: "getPeers", method: http.MethodGet, path: "/v1/peers", summary: "List the peer connections", handle: s.getPeers, response: client.PeerList{}},
		{id: "getNetwork", method: http.MethodGet, path: "/v1/network", summary: "Get the members, currencies and signing reference", handle: s.getNetwork, response: client.Network{}},
		{id: "getGenesis", method: http.MethodGet, path: "/v1/genesis", summary: "Get the genesis file", handle: s.getGenesis, response: map[string]any{}},
		{id: "getProtobufSchema", method: http.MethodGet, path: protobufSchemaPath, summary: "Get the .proto file of the protobuf bodies",
			handle: getProtobufSchema, class: classHealth, otherMediaTypes: []string{"text/plain"}},
		{id: "checkLiveness", method: http.MethodGet, path: "/healthz", summary: "Check that the process runs", handle: checkLiveness, class: classHealth, otherMediaTypes: []string{"text/plain"}},
		{id: "checkReadiness", method: http.MethodGet, path: "/readyz", summary: "Check that the node is ready", handle: s.checkReadiness, class: classHealth, otherMediaTypes: []string{"text/plain"},
			responseHeaders: []headerField{{client.CheckpointSlotHeader, huma.TypeInteger, "The slot of the node's last final checkpoint."}}},
		{id: "getMetrics", method: http.MethodGet, path: "/metrics", summary: "Get Prometheus metrics", handle: s.getMetrics, class: classHealth, otherMediaTypes: []string{"text/plain"}},
	}
}
