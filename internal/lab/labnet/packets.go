package labnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/lab/packetnet"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// CongestionControls lists the values of PacketOptions.CongestionControl.
var CongestionControls = []string{"bbr", "cubic"}

// PacketOptions run each node on a host of packetnet, which applies the delays, the loss and the network faults to its IP packets.
type PacketOptions struct {
	// LinkMbit limits each direction of every node's link, and PlainLinkMbit replaces it for the nodes that
	// neither produce nor sign. Zero is unlimited.
	LinkMbit, PlainLinkMbit float64
	// QueueDelay and BurstDuration are those of packetnet.Conditions. BurstTimePercent applies between regions.
	QueueDelay, BurstDuration time.Duration
	BurstTimePercent          float64
	CongestionControl         string
	// The first UDPBlockedCount nodes lose all datagrams from UDPBlockOffset after the start of the load, or always if that is zero.
	UDPBlockedCount int
	UDPBlockOffset  time.Duration
}

// ValidateFields returns an error that names the invalid flag of `bench`.
func (o *PacketOptions) ValidateFields(nodeCount int) error {
	switch {
	case !(o.LinkMbit >= 0 && o.PlainLinkMbit >= 0):
		return fmt.Errorf("--link-mbit %g and --plain-link-mbit %g must not be negative", o.LinkMbit, o.PlainLinkMbit)
	case o.QueueDelay <= 0 || o.BurstDuration <= 0:
		return fmt.Errorf("--link-queue %v and --burst-duration %v must be positive", o.QueueDelay, o.BurstDuration)
	case !(o.BurstTimePercent >= 0 && o.BurstTimePercent <= maxLossPercent):
		return fmt.Errorf("--burst-percent %g is outside the range 0 to %d", o.BurstTimePercent, maxLossPercent)
	case !slices.Contains(CongestionControls, o.CongestionControl):
		return fmt.Errorf("--congestion-control %q is not one of %q", o.CongestionControl, CongestionControls)
	case o.UDPBlockedCount < 0 || o.UDPBlockedCount > nodeCount:
		return fmt.Errorf("--udp-blocked-nodes %d is outside the range 0 to %d", o.UDPBlockedCount, nodeCount)
	case o.UDPBlockOffset < 0:
		return fmt.Errorf("--udp-blocked-after %v must not be negative", o.UDPBlockOffset)
	}
	return nil
}

// openPacketSession starts every node on its own host of the packet network in which this process runs.
func openPacketSession(ctx context.Context, spec Spec) (Session, error) {
	network, err := packetnet.Connect()
	if err != nil {
		return Session{}, err
	}
	if err := cmp.Or(spec.buildConditions().validateNetwork(), network.SetConditions(spec.buildPacketConditions(-1))); err != nil {
		return Session{}, err
	}
	nodeSpec, members := spec, make([]int, spec.NodeCount+spec.SecondaryCount)
	nodeSpec.Faults = removeNetworkFaults(spec.Faults)
	for member := range members {
		members[member], nodeSpec.Hosts = member, append(nodeSpec.Hosts, packetnet.FormatHostAddress(member))
	}
	description, err := Describe(nodeSpec)
	if err != nil {
		return Session{}, err
	}
	cluster, err := startMembers(ctx, nodeSpec, members, "0.0.0.0", network.WrapCommand)
	if err != nil {
		return Session{}, err
	}
	runFaults := func(ctx context.Context, loadStart time.Time) error {
		var group errgroup.Group
		group.Go(func() error { return cluster.RunFaults(ctx, loadStart) })
		return errors.Join(spec.runNetworkFaults(ctx, network, loadStart), group.Wait())
	}
	return Session{Description: description, RunFaults: runFaults, Close: cluster.Stop, Packets: network}, nil
}

// removeNetworkFaults returns the part of the schedule that the nodes apply themselves.
func removeNetworkFaults(faults []Fault) (remaining []Fault) {
	for _, fault := range faults {
		if d := &fault.Degradation; fault.Action == ActionDegrade {
			d.Name, d.DoublesDelay, d.DelayMs, d.LossPercent, d.MbitPerSecond = cmp.Or(d.Name, fault.Action), false, 0, 0, 0
		}
		if fault.Action != ActionPartition && fault.Action != ActionHeal {
			remaining = append(remaining, fault)
		}
	}
	return remaining
}

func (s *Spec) runNetworkFaults(ctx context.Context, network *packetnet.Client, loadStart time.Time) error {
	offsets := []time.Duration{s.Packets.UDPBlockOffset}
	for _, fault := range s.Faults {
		offsets = append(offsets, fault.GetOffset())
	}
	slices.Sort(offsets)
	for _, offset := range slices.Compact(offsets) {
		if err := devnet.Sleep(ctx, time.Until(loadStart.Add(offset))); err != nil {
			return err
		}
		if err := network.SetConditions(s.buildPacketConditions(offset)); err != nil {
			return err
		}
	}
	return nil
}

// buildPacketConditions returns the state of the network at offset after the start of the load.
func (s *Spec) buildPacketConditions(offset time.Duration) packetnet.Conditions {
	options, schedule, nodeCount := s.Packets, s.buildConditions(), s.NodeCount+s.SecondaryCount
	schedule.Faults, schedule.MemberCount = sortFaults(s.Faults), s.NodeCount
	conditions := packetnet.Conditions{QueueDelay: options.QueueDelay, BurstDuration: options.BurstDuration}
	isUDPBlocked := options.UDPBlockOffset == 0 || offset >= options.UDPBlockOffset
	for source := range nodeCount {
		link := packetnet.Link{MbitPerSecond: options.LinkMbit, BlocksUDP: isUDPBlocked && source < options.UDPBlockedCount}
		if source >= max(s.ProducerCount, s.SignerCount) {
			link.MbitPerSecond = cmp.Or(options.PlainLinkMbit, link.MbitPerSecond)
		}
		periods := schedule.listDegradedPeriods(func(d Degradation) bool { return d.MbitPerSecond > 0 }, source)
		link.MbitPerSecond = cmp.Or(findDegradationAt(periods, offset).MbitPerSecond, link.MbitPerSecond)
		paths := make([]packetnet.Path, nodeCount)
		for target := range paths {
			paths[target] = schedule.buildPath(source, target, offset, options.BurstTimePercent)
		}
		conditions.Links, conditions.Paths = append(conditions.Links, link), append(conditions.Paths, paths)
	}
	return conditions
}

func (c Conditions) buildPath(source, target int, offset time.Duration, burstTimePercent float64) (path packetnet.Path) {
	sourceRegion, targetRegion := c.getRegionIndex(source), c.getRegionIndex(target)
	if sourceRegion != targetRegion {
		path.LossPercent, path.BurstTimePercent = c.LossPercent, burstTimePercent
	}
	if c.IsUneven {
		path.Jitter = UnevenJitter / 2
	}
	degradation := findDegradationAt(c.listDegradedPeriods(Degradation.affectsPaths, source, target), offset)
	if path.Delay = GetRegionDelay(c.Network, sourceRegion, targetRegion); degradation.DoublesDelay {
		path.Delay *= 2
	}
	path.Delay += time.Duration(degradation.DelayMs) * time.Millisecond
	path.LossPercent = max(path.LossPercent, degradation.LossPercent)
	for _, fault := range c.Faults {
		if (fault.Action == ActionPartition || fault.Action == ActionHeal) && fault.GetOffset() <= offset {
			path.IsPartitioned = fault.separatesMembers(source, target)
		}
	}
	return path
}
