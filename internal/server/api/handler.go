package api

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/lindqvist-cooperative/ledger/client"
)

// maxConcurrentRequestCount bounds the /v1 requests in progress, nearly all of which wait for
// finality. Further ones get 429.
const maxConcurrentRequestCount = 20_000

// maxWaitingRequestCount is the number of requests in progress above which a submission is answered
// without its wait. Each holds about 20 KB, so a stall would otherwise fill the heap.
const maxWaitingRequestCount = 16_000

type server struct {
	Config
	tokenHash        [sha256.Size]byte
	memoryBudget     *semaphore.Weighted // In bytes; see reserveMemory.
	requestCount     atomic.Int64
	eventStreamCount atomic.Int64
	problemCounter   *prometheus.CounterVec
}

// handlerFunc either writes an answer and returns nil, or writes nothing and returns an error.
type handlerFunc func(writer http.ResponseWriter, request *http.Request) error

// NewHandler returns the handler of every API path.
func NewHandler(config Config) http.Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	metrics := promauto.With(config.Registerer)
	server := &server{
		Config:       config,
		tokenHash:    sha256.Sum256([]byte(config.Token)),
		memoryBudget: semaphore.NewWeighted(memoryBudgetBytes),
		problemCounter: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "lindqvist_api_problems_total", Help: "Refused requests and items, by problem code."}, []string{"code"}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_requests_in_progress", Help: "Requests being served or waiting for finality."},
		func() float64 { return float64(server.requestCount.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "lindqvist_api_event_streams", Help: "Open event streams."},
		func() float64 { return float64(server.eventStreamCount.Load()) })
	requestCounter := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_requests_total", Help: "Requests received, by operation."}, []string{"operation"})

	// huma routes and describes the operations. They bypass its binding and validation, which take
	// several times as long as the strict decoder (journal/api-cost.md).
	mux := http.NewServeMux()
	api := humago.New(mux, newOpenAPIConfig())
	routes := server.listRoutes()
	for _, route := range routes {
		operation := &huma.Operation{Method: route.method, Path: route.path}
		counter := requestCounter.WithLabelValues(route.id)
		api.Adapter().Handle(operation, func(ctx huma.Context) {
			counter.Inc()
			request, writer := humago.Unwrap(ctx)
			server.serveRequest(writer, request, route.handle)
		})
	}
	describeRoutes := sync.OnceValues(func() ([]byte, error) { return buildOpenAPI(api.OpenAPI(), routes) })
	mux.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, request *http.Request) {
		server.serveRequest(writer, request, func(writer http.ResponseWriter, _ *http.Request) error {
			document, err := describeRoutes()
			if err == nil {
				writeBody(writer, http.StatusOK, jsonContentType, document)
			}
			return err
		})
	})
	addConsolePage(mux)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		server.serveRequest(writer, request, func(writer http.ResponseWriter, request *http.Request) error {
			return describeUnroutedRequest(mux, writer, request)
		})
	})
	return mux
}

// serveRequest authenticates and counts requests under /v1, and turns errors into problems.
func (s *server) serveRequest(writer http.ResponseWriter, request *http.Request, handle handlerFunc) {
	var err error
	if strings.HasPrefix(request.URL.Path, "/v1") {
		defer s.requestCount.Add(-1)
		if requestCount := s.requestCount.Add(1); !s.hasValidToken(request) {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			err = newProblem(http.StatusUnauthorized, client.CodeUnauthenticated, "the Authorization header must be \"Bearer \" and this node's API token")
		} else if requestCount > maxConcurrentRequestCount {
			err = newRefusal(http.StatusTooManyRequests, client.CodeOverloaded, "more than %d requests are in progress", maxConcurrentRequestCount)
		}
	}
	if err == nil {
		err = handle(writer, request)
	}
	if err != nil {
		writeProblem(writer, s.recordProblem(err))
	}
}

// hasValidToken compares hashes, so that the time reveals neither the token nor its length.
func (s *server) hasValidToken(request *http.Request) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	tokenHash := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(tokenHash[:], s.tokenHash[:]) == 1 && token != "" && strings.EqualFold(scheme, "Bearer")
}

// describeUnroutedRequest distinguishes an unknown path from a known one with another method.
func describeUnroutedRequest(mux *http.ServeMux, writer http.ResponseWriter, request *http.Request) error {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: request.URL}); strings.HasPrefix(pattern, method) {
			writer.Header().Set("Allow", method)
			return newProblem(http.StatusMethodNotAllowed, client.CodeMethodNotAllowed, "%.200q takes %s, not %.20s", request.URL.Path, method, request.Method)
		}
	}
	return newProblem(http.StatusNotFound, client.CodeNotFound, "there is no path %.200q; see /openapi.json", request.URL.Path)
}
