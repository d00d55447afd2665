package signerhealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/codec"
)

func TestAssessSigners(t *testing.T) {
	const finalSlot, lastConnectedSigner, plainMember = 100, 4, 9
	type reports = map[protocol.MemberIndex]*Report
	newReport := func(failures ...Failure) *Report {
		return &Report{IsVoting: true, FinalSlot: finalSlot, Failures: failures}
	}
	for name, test := range map[string]struct {
		self     protocol.MemberIndex
		uptime   time.Duration
		reports  reports
		expected string
	}{
		"a signer observes each cause": {0, time.Hour, reports{1: {IsVoting: true, FinalSlot: finalSlot - 1}, 2: {FinalSlot: finalSlot}, 4: newReport()},
			"[{1 lagging} {2 not_voting} {3 lagging} {5 unreachable} {6 unreachable}] 0"},
		"a plain member follows the majority": {plainMember, time.Hour, reports{
			0: newReport(Failure{5, CauseLagging}), 1: newReport(Failure{5, CauseLagging}), 2: newReport(Failure{5, CauseLagging}),
			3: newReport(Failure{0, CauseUnreachable}, Failure{6, CauseUnreachable}), 4: newReport()}, "[{5 lagging}] 0"},
		"a plain member before the first report": {plainMember, time.Second, nil, "[] 2"},
	} {
		now := time.Now()
		tracker := &Tracker{Self: test.self, StartTime: now.Add(-test.uptime), IsConnected: func(peer protocol.MemberIndex) bool {
			return peer <= lastConnectedSigner
		}}
		for index := range protocol.Slot(lagSampleCount) {
			tracker.RecordOwnState(true, finalSlot+index)
		}
		for sender, report := range test.reports {
			decoded, err := codec.Decode(report.AppendTo(nil), ReadReport)
			if err != nil {
				t.Fatal(err)
			}
			tracker.RecordReport(now, sender, decoded)
		}
		if actual := fmt.Sprint(tracker.AssessSigners(now, []protocol.MemberIndex{0, 1, 2, 3, 4, 5, 6})); actual != test.expected {
			t.Errorf("%s: expected %s, actual %s", name, test.expected, actual)
		}
	}
}

func TestReportWithARepeatedSignerIsInvalid(t *testing.T) {
	report := &Report{Failures: []Failure{{Signer: 1}, {Signer: 1}}}
	if _, err := codec.Decode(report.AppendTo(nil), ReadReport); err == nil {
		t.Error("expected a decoding error")
	}
}
