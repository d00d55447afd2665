package bench

import (
	"fmt"
	"io"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
)

// A run on packets is invalid if the p99 of the forwarder's lateness or of the driver's scheduling lag exceeds these.
const (
	maxPacketLatenessMs     = 30
	maxSchedulingLagSeconds = 0.25
)

// PacketReport describes the IP packets between the nodes, from the start of the load until every node has caught up.
type PacketReport struct {
	packetnet.Statistics
	LinkMbit          Number `json:"link_mbit"`
	PlainLinkMbit     Number `json:"plain_link_mbit"`
	CongestionControl string `json:"congestion_control"`
	// BytesPerPayloadByte divides the mean bytes sent to a node, with headers and retransmissions, by the size of the ledger's entries.
	BytesPerPayloadByte Number `json:"bytes_per_payload_byte"`
	// IsValid is false if packets or requests were late because the machine lacked CPU time.
	IsValid bool `json:"is_valid"`
}

// takePacketStatistics returns the counts since its previous call, or the zero value in a run without packets.
func (r *run) takePacketStatistics() (packetnet.Statistics, error) {
	if r.packets == nil {
		return packetnet.Statistics{}, nil
	}
	return r.packets.TakeStatistics()
}

func (r *run) buildPacketReport(report *Report, statistics packetnet.Statistics) *PacketReport {
	options := r.Spec.Packets
	if options == nil {
		return nil
	}
	payloadBytes := Number(r.Spec.NodeCount+r.Spec.SecondaryCount) * Number(report.History.EntryCount) * report.MeanTransferBytes
	return &PacketReport{
		Statistics: statistics, LinkMbit: Number(options.LinkMbit), PlainLinkMbit: Number(options.PlainLinkMbit),
		CongestionControl:   options.CongestionControl,
		BytesPerPayloadByte: computeRatio(Number(statistics.TCPBytes+statistics.UDPBytes), payloadBytes),
		IsValid: statistics.LatenessP99Ms <= maxPacketLatenessMs && statistics.DeviceDropCount == 0 &&
			report.SchedulingLag.P99 <= maxSchedulingLagSeconds,
	}
}

func (p *PacketReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "packets: TCP %d (%d MB, %s), UDP %d (%d MB); %v bytes per payload byte\n",
		p.TCPPacketCount, p.TCPBytes/1e6, p.CongestionControl, p.UDPPacketCount, p.UDPBytes/1e6, p.BytesPerPayloadByte)
	fmt.Fprintf(output, "dropped packets: random %d, burst %d, uplink queue %d, downlink queue %d, filter %d, forwarder %d; lateness p99 %d ms\n",
		p.RandomDropCount, p.BurstDropCount, p.UplinkDropCount, p.DownlinkDropCount, p.FilterDropCount, p.DeviceDropCount, p.LatenessP99Ms)
	if !p.IsValid {
		fmt.Fprintln(output, "INVALID RUN: packets or requests were late, because the machine lacked CPU time")
	}
}
