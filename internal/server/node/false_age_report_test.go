package node

import (
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
)

// A healthy node of an idle network gets a checkpoint every 2 s.
func TestKnownIssueFalseAgeReportFailsReadiness(t *testing.T) {
	const checkpointInterval, latency = 2 * time.Second, 500 * time.Millisecond
	var detector lagDetector
	now := time.Unix(0, 0)
	for elapsed := time.Duration(0); elapsed < 5*checkpointInterval; elapsed += ageReportInterval {
		now = now.Add(ageReportInterval)
		detector.recordReport(now, 1, ageReport{canPay: true})
		detector.recordOwnAge(now, 0, latency+elapsed%checkpointInterval, true)
	}
	testtier.RequireKnownIssue(t, "compromised-node-fails-readiness", detector.isLagging(now))
}
