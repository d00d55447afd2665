package main

import (
	"encoding/json"
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/lindqvist-cooperative/ledger/internal/lab/bench"
	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/testtier"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet/devnettest"
)

const (
	missedLimitExitCode    = 4
	promisedLatencySeconds = 12
)

var refusalProgressPattern = regexp.MustCompile(`not accepted: .*(overloaded|stalled) \d`)

func startPacketBench(t *testing.T, flags string) *devnettest.Process {
	t.Helper()
	if err := packetnet.Run(packetnet.Options{HostCount: 1}, exec.Command("true")); errors.Is(err, packetnet.ErrUnsupported) {
		t.Skip(err)
	}
	return devnettest.Start(t, strings.Fields("bench --packets --json --accounts 1000 "+flags)...)
}

// runPacketBench requires the promised latency of every transfer. It accepts a missed lower limit, because other tests share the machine.
func runPacketBench(t *testing.T, flags string) (report bench.Report) {
	t.Helper()
	process := startPacketBench(t, flags)
	exitCode, output := process.WaitForExit(t), process.ReadOutput(t)
	if exitCode != 0 && exitCode != missedLimitExitCode {
		t.Fatalf("exit code %d, expected 0 or %d:\n%s", exitCode, missedLimitExitCode, output)
	}
	devnettest.RequireNoError(t, json.NewDecoder(strings.NewReader(output[strings.Index(output, "{\n"):])).Decode(&report))
	if !report.IsHistoryChecked || report.History.EntryCount == 0 {
		t.Fatalf("the history is empty or unchecked:\n%s", output)
	}
	if latency := report.Latency; len(report.NotAccepted) > 0 || latency.InfiniteCount > 0 || latency.Max > promisedLatencySeconds {
		t.Fatalf("refusals %v and latency %+v, expected no refusal and at most %d s", report.NotAccepted, latency, promisedLatencySeconds)
	}
	return report
}

func TestBenchAppliesItsConditionsToRealPackets(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	report := runPacketBench(t, "--datagrams=false --scenario harsh --nodes 4 --rate 5 --duration 8s --loss-percent 2 --link-mbit 50 --congestion-control cubic")
	// Finality takes at least two one-way delays of 300 ms.
	if report.Latency.P50 < 0.6 {
		t.Errorf("the median latency is %v s, expected at least 0.6 s", report.Latency.P50)
	}
	packets := report.Packets
	packetCount := packets.TCPPacketCount + packets.UDPPacketCount
	if packets.RandomDropCount == 0 || packets.RandomDropCount > packetCount/20 {
		t.Errorf("%d of %d packets were lost, expected about 2%%", packets.RandomDropCount, packetCount)
	}
	if packets.BytesPerPayloadByte < 0.75 {
		t.Errorf("%v bytes per payload byte, expected at least one copy for three of the four nodes", packets.BytesPerPayloadByte)
	}
}

// Only counts are checked, because a loaded machine can delay any packet and cause a fallback to TCP.
func TestNodesUseDatagramsBesideOneWithBlockedUDP(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	report := runPacketBench(t, "--scenario harsh --nodes 4 --rate 20 --duration 8s --loss-percent 2 --udp-blocked-nodes 1")
	if report.Packets.FilterDropCount == 0 {
		t.Error("the firewall dropped no packet, expected the probes of the blocked paths")
	}
	for _, name := range []string{"lindqvist_datagram_sent_bytes_total{kind=data}", "lindqvist_datagram_sent_bytes_total{kind=parity}"} {
		if report.Counters[name] == 0 {
			t.Errorf("%s is 0, expected a positive count", name)
		}
	}
	if count := report.Counters["lindqvist_network_invalid_messages_total"]; count != 0 {
		t.Errorf("the nodes rejected %v messages, expected none", count)
	}
}

func TestUnevenScenarioUsesCubicOnRealPackets(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	if actual := runPacketBench(t, "--scenario uneven --nodes 4 --rate 20 --duration 2s").Packets.CongestionControl; actual != "cubic" {
		t.Errorf("the congestion control is %q, expected cubic", actual)
	}
}

// The load is several times what CUBIC carries on these paths. The test ends at the first refusal, because the backlog takes minutes to drain.
func TestCrashedThirdOnCubicStillCausesRefusals(t *testing.T) {
	testtier.RequireFull(t)
	t.Parallel()
	process := startPacketBench(t, "--scenario crash --network harsh --nodes 4 --rate 1000 --duration 30s --loss-percent 1 --congestion-control cubic --datagrams=false")
	isRefused := false
	devnettest.WaitUntil(t, "a refusal or the end of the load", func() bool {
		output := process.ReadOutput(t)
		isRefused = refusalProgressPattern.MatchString(output)
		return isRefused || strings.Contains(output, "\nchecking ")
	})
	testtier.RequireKnownIssue(t, "blocked-udp-with-loss", isRefused)
}

func TestBenchRefusesInvalidPacketFlags(t *testing.T) {
	t.Parallel()
	for flags, expected := range map[string]string{
		"--link-mbit 200":                                               "--link-mbit requires --packets",
		"--packets --plain-link-mbit -1":                                "must not be negative",
		"--packets --congestion-control reno":                           `"reno" is not one of`,
		"--packets --udp-blocked-nodes 17":                              "outside the range 0 to 16",
		"--packets --hosts 127.0.0.1 --load-start 2030-01-01T00:00:00Z": "excludes --hosts",
	} {
		devnettest.RequireText(t, devnettest.Run(t, 1, strings.Fields("bench "+flags)...), expected)
	}
}
