package api

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lindqvist-cooperative/ledger/client"
)

var (
	warningsMetric          = prometheus.NewDesc("lindqvist_status_warnings", "Warnings in the node's status.", nil, nil)
	toleratedFailuresMetric = prometheus.NewDesc("lindqvist_tolerated_signer_failures", "How many more signers may fail before finality stops. NaN while a signer is unknown.", nil, nil)
	toleratedLossesMetric   = prometheus.NewDesc("lindqvist_governance_tolerated_member_losses", "How many more active members may be lost before no proposal can pass.", nil, nil)
	requiredVotesMetric     = prometheus.NewDesc("lindqvist_governance_required_votes", "Votes that a proposal needs.", nil, nil)
	unvotedProposalsMetric  = prometheus.NewDesc("lindqvist_governance_unvoted_proposals", "Open proposals that lack this member's vote.", nil, nil)
	failedSignerMetric      = prometheus.NewDesc("lindqvist_failed_signer", "1 for each signer that is unreachable, lags or does not vote.", []string{"member", "cause"}, nil)
)

// registerMonitoring creates the series that alerts use at zero, because Prometheus sees no increase in a first sample.
func (s *server) registerMonitoring() {
	s.responseCounter = promauto.With(s.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "lindqvist_api_responses_total", Help: "Responses under /v1, by HTTP status. Successes count as 2xx."}, []string{"status"})
	for _, status := range []string{"2xx", "401", "403", "429", "500", "503"} {
		s.responseCounter.WithLabelValues(status)
	}
	for _, code := range []string{client.CodeKeyNotAuthorized, client.CodeInvalidField, client.CodeInvalidSignature, client.CodeMalformedRequest, client.CodeIDConflict} {
		s.problemCounter.WithLabelValues(code)
	}
	if s.Registerer != nil {
		s.Registerer.MustRegister(statusCollector{s}, s.Certificate.NewExpiryGauge())
	}
}

// countResponse takes a nil problem for a success.
func (s *server) countResponse(request *http.Request, problem *client.Problem) {
	status := "2xx"
	if problem != nil {
		status = strconv.Itoa(problem.Status)
	}
	if strings.HasPrefix(request.URL.Path, "/v1") {
		s.responseCounter.WithLabelValues(status).Inc()
	}
}

// getNodeStatus adds the API's own warning to the node's status.
func (s *server) getNodeStatus() NodeStatus {
	status := s.Node.GetStatus()
	for _, fault := range s.listPaymentFaults() {
		status.Warnings = append(slices.Clip(status.Warnings), "this node cannot pay: "+fault.Error())
	}
	if err := s.Node.CheckLag(); err != nil {
		status.Warnings = append(slices.Clip(status.Warnings), err.Error())
	}
	if warning := formatGovernanceWarning(s.countVoters(s.Store.GetHead().Configuration)); warning != "" && status.State == client.NodeReady {
		status.Warnings = append(slices.Clip(status.Warnings), warning)
	}
	if s.Certificate != nil {
		_, warning := s.Certificate.RefreshCertificate()
		if warning != "" {
			status.Warnings = append(slices.Clip(status.Warnings), warning)
		}
	}
	return status
}

// statusCollector exports parts of /v1/status.
type statusCollector struct{ *server }

func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- warningsMetric
	descriptions <- toleratedFailuresMetric
	descriptions <- failedSignerMetric
	descriptions <- toleratedLossesMetric
	descriptions <- requiredVotesMetric
	descriptions <- unvotedProposalsMetric
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(warningsMetric, prometheus.GaugeValue, float64(len(c.getNodeStatus().Warnings)))
	governance := c.describeGovernanceHealth()
	metrics <- prometheus.MustNewConstMetric(toleratedLossesMetric, prometheus.GaugeValue, float64(governance.ToleratedLossCount))
	metrics <- prometheus.MustNewConstMetric(requiredVotesMetric, prometheus.GaugeValue, float64(governance.RequiredVoteCount))
	metrics <- prometheus.MustNewConstMetric(unvotedProposalsMetric, prometheus.GaugeValue, float64(len(governance.UnvotedProposals)))
	signers := c.Node.GetSignerHealth()
	toleratedCount := math.NaN()
	if count := signers.ToleratedFailureCount; count != nil {
		toleratedCount = float64(*count)
	}
	metrics <- prometheus.MustNewConstMetric(toleratedFailuresMetric, prometheus.GaugeValue, toleratedCount)
	metrics <- prometheus.MustNewConstMetric(failedSignerMetric, prometheus.GaugeValue, 0, "", "") // Defines the sum without failures.
	for _, failed := range signers.Failed {
		metrics <- prometheus.MustNewConstMetric(failedSignerMetric, prometheus.GaugeValue, 1, failed.Member, failed.Cause)
	}
}
