package labnet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/internal/transport"
)

const (
	conditionsFileName      = "conditions.json"
	conditionsFormatVersion = 1
	loadStartPollInterval   = 100 * time.Millisecond
	maxLossPercent          = 50
)

// Conditions is the file from which a lab node learns what to emulate.
type Conditions struct {
	FormatVersion int     `json:"format_version"`
	Network       string  `json:"network"`
	LossPercent   float64 `json:"loss_percent"`
	Faults        []Fault `json:"faults"`
	// HostNetwork is the delay that the real network has, and that is not emulated. It is empty on one machine.
	HostNetwork string `json:"host_network,omitempty"`
	IsUneven    bool   `json:"is_uneven,omitempty"`
	// MemberCount is the index of the first secondary node.
	MemberCount int `json:"member_count,omitzero"`
	// KeySeed is Spec.Seed, from which Byzantine members derive the keys that they share.
	KeySeed uint64 `json:"key_seed,omitempty"`
	// LoadStart is the origin of the faults' times. It is absent until Cluster.RunFaults.
	LoadStart time.Time `json:"load_start,omitzero"`
}

// getRegionIndex puts a secondary node in the region of its member.
func (c Conditions) getRegionIndex(node int) int {
	if node >= c.MemberCount {
		node -= c.MemberCount
	}
	return getRegionIndex(c.IsUneven, node)
}

func (c Conditions) validateNetwork() error {
	if !slices.Contains(Networks, c.Network) {
		return fmt.Errorf("network %q is not one of %q", c.Network, Networks)
	}
	if c.HostNetwork != "" && !slices.Contains(Networks, c.HostNetwork) {
		return fmt.Errorf("host network %q is not one of %q", c.HostNetwork, Networks)
	}
	if !(c.LossPercent >= 0 && c.LossPercent <= maxLossPercent) {
		return fmt.Errorf("loss percent %g is outside the range 0 to %d", c.LossPercent, maxLossPercent)
	}
	return nil
}

func (c Conditions) writeFile(path string) error {
	c.FormatVersion, c.Faults = conditionsFormatVersion, sortFaults(c.Faults)
	return devnet.ReplaceFile(path, func(file io.Writer) error { return config.WriteJSON(file, c) })
}

func readConditions(path string) (conditions Conditions, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return conditions, err
	}
	if err := protocol.DecodeJSON(data, &conditions); err != nil {
		return conditions, fmt.Errorf("%s: %w", path, err)
	}
	if conditions.FormatVersion != conditionsFormatVersion {
		return conditions, fmt.Errorf("%s has format_version %d, expected %d", path, conditions.FormatVersion, conditionsFormatVersion)
	}
	return conditions, conditions.validateNetwork()
}

// Emulator applies Conditions inside one node. It acts on both directions of the connections that
// the node dials, so every connection of the cluster passes through exactly one Emulator.
type Emulator struct {
	conditions Conditions
	self       int
	loadStart  atomic.Pointer[time.Time]
	bandwidth  *bandwidthLimit
}

// NewEmulator reads the conditions file, and watches it for the start of the load until ctx ends.
func NewEmulator(ctx context.Context, path string, self protocol.MemberIndex) (*Emulator, error) {
	conditions, err := readConditions(path)
	if err != nil {
		return nil, err
	}
	e := &Emulator{conditions: conditions, self: int(self)}
	e.loadStart.Store(&conditions.LoadStart)
	e.bandwidth = e.newBandwidthLimit()
	if len(conditions.Faults) > 0 {
		go func() {
			for e.loadStart.Load().IsZero() && devnet.Sleep(ctx, loadStartPollInterval) == nil {
				if latest, err := readConditions(path); err == nil {
					e.loadStart.Store(&latest.LoadStart)
				}
			}
		}()
	}
	return e, nil
}

// Attack is a node's part in a fault with ActionByzantine.
type Attack struct {
	Behaviors []string
	// Members holds every Byzantine member of that fault, so that they can collude.
	Members []int
	// GetSecret returns the secret of a member's key for one purpose.
	GetSecret func(member int, purpose config.Purpose) [32]byte
	// GetStartTime returns when the attack starts, or false while the load has not been scheduled.
	// It is cheap and safe for concurrent use.
	GetStartTime func() (time.Time, bool)
}

// FindAttack returns the attack of this node, if the schedule has one.
func (e *Emulator) FindAttack() (Attack, bool) {
	for _, fault := range e.conditions.Faults {
		if fault.Action == ActionByzantine && slices.Contains(fault.Members, e.self) {
			getSecret := func(member int, purpose config.Purpose) [32]byte {
				return deriveSecret(e.conditions.KeySeed, member, purpose)
			}
			return Attack{Behaviors: fault.Behaviors, Members: fault.Members, GetSecret: getSecret, GetStartTime: func() (time.Time, bool) {
				loadStart := e.loadStart.Load()
				return loadStart.Add(fault.GetOffset()), !loadStart.IsZero()
			}}, true
		}
	}
	return Attack{}, false
}

// Dial is node.Hooks.Dial. It takes a round trip, and gets no response during a partition.
func (e *Emulator) Dial(ctx context.Context, peer protocol.MemberIndex, address string) (net.Conn, error) {
	link := e.newLink(int(peer))
	for wait := 2 * link.delay; ; {
		if err := devnet.Sleep(ctx, wait); err != nil {
			return nil, fmt.Errorf("dial %s: %w", address, err)
		}
		now := time.Now()
		if wait = link.getOutageEnd(now).Sub(now); wait <= 0 {
			break
		}
		wait += 2 * link.delay
	}
	conn, err := transport.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	if link.delay+link.jitter == 0 && link.lossRatio == 0 && len(link.outages)+len(link.degradations) == 0 {
		return e.configureSocket(conn.(*net.TCPConn))
	}
	return e.configureSocket(newEmulatedConn(conn.(*net.TCPConn), link))
}

func (e *Emulator) newLink(peer int) *link {
	conditions := &e.conditions
	ownRegion, peerRegion := conditions.getRegionIndex(e.self), conditions.getRegionIndex(peer)
	l := &link{hostDelay: GetRegionDelay(cmp.Or(conditions.HostNetwork, NetworkLAN), ownRegion, peerRegion), loadStart: &e.loadStart}
	l.delay = max(0, GetRegionDelay(conditions.Network, ownRegion, peerRegion)-l.hostDelay)
	l.degradations = conditions.listDegradedPeriods(Degradation.affectsPaths, e.self, peer)
	if conditions.IsUneven && !packetnet.IsInsideNetwork() {
		l.jitter = UnevenJitter / 2
	}
	if ownRegion != peerRegion {
		l.lossRatio = e.conditions.LossPercent / 100
	}
	isSeparated := false
	for _, fault := range e.conditions.Faults {
		if (fault.Action != ActionPartition && fault.Action != ActionHeal) || fault.separatesMembers(e.self, peer) == isSeparated {
			continue
		}
		if isSeparated = !isSeparated; isSeparated {
			l.outages = append(l.outages, outage{start: fault.GetOffset(), end: unboundedOffset})
		} else {
			l.outages[len(l.outages)-1].end = fault.GetOffset()
		}
	}
	return l
}
