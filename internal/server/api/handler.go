package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/platform/cpuscheduler"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/memo"
	"github.com/lindqvist-cooperative/ledger/internal/server/httpserver"
	"github.com/lindqvist-cooperative/ledger/internal/server/tokenstore"
)

// handlerFunc either writes a response and returns nil, or writes nothing and returns an error.
type handlerFunc func(writer http.ResponseWriter, request *http.Request) error

// Handler serves every API path.
type Handler struct {
	http.Handler
	httpServer    *httpserver.Server
	drain         *drainState
	submissionLog *submissionLog
	// backgroundTasks run until their context ends.
	backgroundTasks  []func(context.Context)
	checkIsAvailable func() error
	queries          *queryService
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 2 {
		growStack()
	}
	bounded := httpserver.WrapWriter(writer, request)
	if countHeaderFields(request) > maxHeaderFieldCount {
		refuseHeader(bounded, request)
	} else {
		h.Handler.ServeHTTP(bounded, request)
	}
	bounded.FinishResponse(request)
}

// NewHandler returns the handler for Serve.
func NewHandler(config Config) *Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Scheduler = cmp.Or(config.Scheduler, cpuscheduler.New(runtime.GOMAXPROCS(0)))
	metrics := promauto.With(config.Registerer)
	server := newServer(config, newBudget(config.Registerer, httpserver.GetConnectionLimit(len(config.Network.GetCurrentEpoch().Members))))
	server.problemCounter = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_problems_total", Help: "Refused requests and items, by problem code."}, []string{"code"})
	server.verifiableMemoLimiter = memo.NewVerifiableLimiter()
	server.barrier = newSharedBarrier()
	server.charges = &chargeCounter{Config: &server.Config}
	server.submissionLog = newSubmissionLog(config.Logger)
	server.submissionLog.syncOutput = config.SyncLog
	server.registerMonitoring()
	requestCounter := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_requests_total", Help: "Requests received, by operation."}, []string{"operation"})

	// huma routes and describes the operations. They bypass its binding and validation, which take
	// several times as long as the strict decoder (journal/decisions/api/api-cost.md).
	mux := http.NewServeMux()
	api := humago.New(mux, newOpenAPIConfig())
	for _, route := range server.listRoutes() {
		operation := &huma.Operation{Method: route.method, Path: route.path}
		counter := requestCounter.WithLabelValues(route.id)
		api.Adapter().Handle(operation, func(ctx huma.Context) {
			counter.Inc()
			request, writer := humago.Unwrap(ctx)
			server.serveRequest(writer, request, &route)
		})
	}
	describeRoutes := sync.OnceValues(DescribeAPI)
	mux.Handle("GET /openapi.json", server.newRouteHandler(route{class: classHealth, handle: func(writer http.ResponseWriter, _ *http.Request) error {
		document, err := describeRoutes()
		if err == nil {
			writeBody(writer, http.StatusOK, jsonContentType, document)
		}
		return err
	}}))
	addConsolePage(mux)
	mux.Handle("/", server.newRouteHandler(route{class: classHealth, ignoresParameters: true, handle: func(writer http.ResponseWriter, request *http.Request) error {
		return describeUnroutedRequest(mux, writer, request)
	}}))
	backgroundTasks := []func(context.Context){server.republishRevocations, server.cancelDeclinedPayments, server.charges.countUntilCanceled}
	return &Handler{mux, server.httpServer, &server.drain, server.submissionLog, backgroundTasks, server.checkIsAvailable, &server.queryService}
}

func (s *server) newRouteHandler(route route) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { s.serveRequest(writer, request, &route) }
}

// serveRequest turns errors into problems.
func (s *server) serveRequest(writer http.ResponseWriter, request *http.Request, route *route) {
	err := s.dispatchRequest(httpserver.WrapWriter(writer, request), request, route)
	if err != nil {
		s.reportResult(writer, request, err)
	}
}

// reportResult counts the response to request, and writes it if err is not nil.
func (s *server) reportResult(writer http.ResponseWriter, request *http.Request, err error) {
	var problem *client.Problem
	if err != nil {
		problem = s.recordProblem(err)
		writeProblem(writer, problem)
	}
	s.countResponse(request, problem)
}

// dispatchRequest applies what every route shares: the token, the parameter names and the budget. It returns
// a refusal. An admitted request holds its part of the budget until the client has room for its response.
func (s *server) dispatchRequest(writer *httpserver.BoundedWriter, request *http.Request, route *route) (err error) {
	if request.ProtoMajor == 2 && !route.hasRequestBody() {
		request.Body.Close() // net/http would buffer it while the handler waits.
	}
	var token *tokenstore.Token
	if strings.HasPrefix(request.URL.Path, "/v1") {
		if request, err = s.authorizeRequest(writer, request, route); err != nil {
			return err
		}
		token = getToken(request)
		isWaiting := parseQuery(request.URL.RawQuery).Has("wait")
		if request.Method == http.MethodPost || isWaiting {
			s.drain.openRequestCount.Add(1)
			defer s.drain.openRequestCount.Add(-1)
		}
		if err := s.drain.checkIsServing(); err != nil {
			return err
		}
		if err := s.checkLedgerIsAuthentic(route); err != nil {
			return err
		}
		if connection := writer.Connection; connection != nil {
			shareHolder := token
			if route.class == classRevocation {
				shareHolder = nil
			}
			if err := connection.BeginRequest(shareHolder); err != nil {
				return err
			}
			defer connection.EndRequest()
			s.pacing.UpdateConnection(connection, request.Method, isWaiting)
		}
	}
	if request.Method == http.MethodHead && route.refusesHead {
		return refuseMethod(writer, request, route.method)
	}
	if err := route.checkParameters(request.URL.RawQuery); err != nil {
		return err
	}
	if route.class != classHealth {
		if err := s.admitRequest(route.class, token); err != nil {
			return err
		}
		defer s.releaseRequest(route.class, token)
		writer.ReleaseStream()
		writer.IsAdmitted, writer.IsMetered = true, route.class == classHistory || route.class == classEvents
	}
	if route.hasLedgerSizeHeader() {
		writer.CompleteHeader = s.setLedgerSizeHeader
	}
	err = s.callHandler(writer, request, route, token)
	if token != nil {
		s.logHandlerDenial(request, err)
	}
	s.reportResult(writer, request, err)
	writer.FinishResponse(request)
	return nil
}

// hasRequestBody reports whether the handler of r reads a JSON, protobuf or XML body.
func (r *route) hasRequestBody() bool {
	return r.request != nil || (r.method == http.MethodPost && len(r.otherMediaTypes) > 0)
}

// callHandler takes a nil token outside /v1.
func (s *server) callHandler(writer http.ResponseWriter, request *http.Request, route *route, token *tokenstore.Token) error {
	if sizeBytes := estimateHeaderMemory(request); sizeBytes > 0 {
		headers := s.newReservation(request)
		defer headers.setSize(0)
		if err := headers.growRequestToSize(sizeBytes); err != nil {
			return err
		}
	}
	if request.Method == http.MethodPost {
		body := s.meterBody(writer, request)
		defer body.setSize(0)
		// net/http inspects the original request's body to decide whether the connection is reusable.
		request = request.WithContext(context.WithValue(request.Context(), bodyKey{}, body))
		request.Body = body
	}
	if route.method == http.MethodGet && httpserver.IsNamedToken(token) {
		return s.serveRevocableRead(writer, request, route.handle)
	}
	return route.handle(writer, request)
}

func refuseMethod(writer http.ResponseWriter, request *http.Request, allowedMethod string) error {
	writer.Header().Set("Allow", allowedMethod)
	return newProblem(http.StatusMethodNotAllowed, client.CodeMethodNotAllowed, "%.200q takes %s, not %.20s", request.URL.Path, allowedMethod, request.Method)
}

// describeUnroutedRequest distinguishes an unknown path from a known one with another method.
func describeUnroutedRequest(mux *http.ServeMux, writer http.ResponseWriter, request *http.Request) error {
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: request.URL}); strings.HasPrefix(pattern, method) {
			return refuseMethod(writer, request, method)
		}
	}
	return newProblem(http.StatusNotFound, client.CodeNotFound, "there is no path %.200q; see /openapi.json", request.URL.Path)
}
