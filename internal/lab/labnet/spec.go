// Package labnet runs devnets for experiments: with emulated delay and loss, with a schedule of
// faults, and on one machine or several. Every secret derives from a public seed, so such a ledger
// must never hold anything of value.
package labnet

import (
	"cmp"
	"io"
	"path/filepath"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/core/finality/voterelay"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// Spec describes a cluster. Zero fields have the defaults of devnet.Layout and of the configuration.
type Spec struct {
	NodeCount, ProducerCount, SignerCount int
	// SecondaryCount is that of devnet.Layout. In a Fault, the secondary of a member has the index NodeCount + member.
	SecondaryCount int
	// Network is one of Networks; the default is "lan".
	Network string
	// LossPercent is the packet loss between regions.
	LossPercent float64
	Seed        uint64
	// Directory is created or resumed. Empty means a temporary one, which Cluster.Stop removes.
	Directory string
	// LogDirectory receives the nodes' logs instead of the members' directories.
	LogDirectory string
	// Hosts lists the machines region by region, for StartHost and Describe.
	Hosts []string
	// HostNetwork is the one of Networks that exists between Hosts, which emulate the rest of Network, and LossPercent.
	// If it is empty, the real network has both.
	HostNetwork string
	// Packets, unless nil, makes OpenSession run the nodes in the packet network of this process.
	Packets *PacketOptions
	// IsUneven selects GetUnevenRegionIndex, GetUnevenClockOffset and UnevenJitter, and CUBIC between Hosts.
	IsUneven bool
	// ReleasedBinary is the lindqvist-lab of the previous release. Each node runs it until its ActionUpgrade.
	ReleasedBinary string
	// StartTime is that of genesis. StartHost requires it.
	StartTime  time.Time
	Timing     *protocol.Timing
	Parameters *protocol.Parameters
	// ProtocolVersion is that of genesis.
	ProtocolVersion uint32
	// QuotaWeight is that of devnet.Layout.
	QuotaWeight uint16
	// CoresPerNode, unless zero, pins each local node to that many cores of its own, from FirstCore on. It needs taskset.
	CoresPerNode, FirstCore int

	// DisableStallRefusal starts each node with --ignore-stalls.
	DisableStallRefusal bool

	Retention           time.Duration
	Archive             string // Empty keeps the default of history.archive.
	MaxReplayEntryCount uint64
	VoteDissemination   voterelay.Mode
	UsesDatagrams       *bool // Nil keeps the default of peer.datagrams.

	// BalancesFile and WriteBalances are those of devnet.Layout.
	BalancesFile  string
	WriteBalances func(io.Writer) error
	Faults        []Fault
	// ServesProfiles starts each node with --pprof.
	ServesProfiles bool
	// SignerDelay, unless zero, is the --signer-delay of each node.
	SignerDelay time.Duration
	// ReportExit is that of devnet.Options.
	ReportExit func(error)
}

func (s *Spec) buildConditions() Conditions {
	conditions := Conditions{Network: cmp.Or(s.Network, NetworkLAN), HostNetwork: s.HostNetwork, LossPercent: s.LossPercent, IsUneven: s.IsUneven, Faults: s.Faults, KeySeed: s.Seed}
	if len(s.Hosts) > 0 && s.HostNetwork == "" {
		conditions.HostNetwork, conditions.LossPercent = conditions.Network, 0
	}
	return conditions
}

// GetRegionIndex returns a member's index in devnet.Regions.
func (s *Spec) GetRegionIndex(member int) int { return getRegionIndex(s.IsUneven, member) }

func (s *Spec) buildOptions() devnet.Options {
	return devnet.Options{
		Layout: devnet.Layout{
			Directory: s.Directory, NodeCount: s.NodeCount, ProducerCount: s.ProducerCount, SignerCount: s.SignerCount, SecondaryCount: s.SecondaryCount,
			StartTime: s.StartTime, Timing: s.Timing, Parameters: s.Parameters, BalancesFile: s.BalancesFile, WriteBalances: s.WriteBalances,
			GetKeys:      func(member int) config.PrivateKeys { return GetKeys(s.Seed, member) },
			GetToken:     func(member int) string { return getToken(s.Seed, member) },
			AdjustConfig: s.adjustConfig, ProtocolVersion: s.ProtocolVersion, QuotaWeight: s.QuotaWeight,
			GetRegionIndex: s.GetRegionIndex,
		},
		GetNodeArguments: func(directory string) []string {
			arguments := []string{"--conditions", filepath.Join(directory, conditionsFileName)}
			if s.DisableStallRefusal {
				arguments = append(arguments, "--ignore-stalls")
			}
			if s.ServesProfiles {
				arguments = append(arguments, "--pprof")
			}
			if s.SignerDelay > 0 {
				arguments = append(arguments, "--signer-delay", s.SignerDelay.String())
			}
			return arguments
		},
		LogDirectory: s.LogDirectory, ReportExit: s.ReportExit,
	}
}

func (s *Spec) adjustConfig(directory string, file *config.File) error {
	file.Consensus.VoteDissemination = s.VoteDissemination.String()
	if s.UsesDatagrams != nil {
		file.Peer.UsesDatagrams = *s.UsesDatagrams
	}
	file.History.MaxReplayEntries = cmp.Or(s.MaxReplayEntryCount, file.History.MaxReplayEntries)
	file.History.Archive = cmp.Or(s.Archive, file.History.Archive)
	if s.Retention != 0 {
		file.History.Retention = s.Retention.String()
	}
	if err := s.writeRotatedKeys(directory, file); err != nil || len(s.Hosts) == 0 {
		return err
	}
	file.API.TLSCertificateFile, file.API.TLSKeyFile = "api.crt", "api.key"
	return WriteCertificate(s, filepath.Join(directory, file.API.TLSCertificateFile), filepath.Join(directory, file.API.TLSKeyFile))
}
