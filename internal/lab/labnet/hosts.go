package labnet

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// Member i accepts peers on firstHostPort + 2i, and serves its API on the next port. These ports
// are below every common ephemeral range.
const (
	firstHostPort = 7000
	lastHostPort  = 16_383
)

// GetHostIndex returns the index in Spec.Hosts of a member's machine. The regions divide the hosts
// in order and by their size, and share them if there are fewer than five. A region's members take its hosts in turn,
// which spreads the producers and signers evenly, since they are the first members. A secondary node is on the host after its primary's.
func (s *Spec) GetHostIndex(member int) int {
	if s.Packets != nil {
		return member
	}
	if memberCount := cmp.Or(s.NodeCount, devnet.DefaultNodeCount); s.SecondaryCount > 0 && member >= memberCount {
		return (s.GetHostIndex(member-memberCount) + 1) % len(s.Hosts)
	}
	var lowerRegionCount, ownRegionCount, predecessorCount int // Within one period.
	for other := range regionPeriod {
		switch cmp.Compare(s.GetRegionIndex(other), s.GetRegionIndex(member)) {
		case -1:
			lowerRegionCount++
		case 0:
			ownRegionCount++
			if other < member%regionPeriod {
				predecessorCount++
			}
		}
	}
	first, end := lowerRegionCount*len(s.Hosts)/regionPeriod, (lowerRegionCount+ownRegionCount)*len(s.Hosts)/regionPeriod
	return first + (member/regionPeriod*ownRegionCount+predecessorCount)%max(1, end-first)
}

// ListHostMembers returns the members that run on Hosts[hostIndex].
func (s *Spec) ListHostMembers(hostIndex int) (members []int) {
	for member := range cmp.Or(s.NodeCount, devnet.DefaultNodeCount) + s.SecondaryCount {
		if s.GetHostIndex(member) == hostIndex {
			members = append(members, member)
		}
	}
	return members
}

// ValidateHost returns why this machine cannot be Hosts[hostIndex].
func (s *Spec) ValidateHost(hostIndex int) error {
	if hostIndex < 0 || hostIndex >= len(s.Hosts) {
		return fmt.Errorf("--host-index %d is not an index into the %d names of --hosts", hostIndex, len(s.Hosts))
	}
	return s.validateReleasedBinary()
}

func (s *Spec) getHost(member int) string { return s.Hosts[s.GetHostIndex(member)] }

func formatAddresses(host string, member int) (peerAddress, apiAddress string) {
	port := firstHostPort + 2*member
	return net.JoinHostPort(host, strconv.Itoa(port)), net.JoinHostPort(host, strconv.Itoa(port+1))
}

// buildHostOptions applies the defaults that every machine must agree on.
func (s *Spec) buildHostOptions() (devnet.Options, error) {
	options := s.buildOptions()
	if len(s.Hosts) == 0 || slices.Contains(s.Hosts, "") {
		return options, fmt.Errorf("hosts %q must be one or more names or addresses", s.Hosts)
	}
	if err := options.ApplyDefaults(); err != nil {
		return options, err
	}
	if maxCount := (lastHostPort - firstHostPort + 1) / 2; options.NodeCount > maxCount {
		return options, fmt.Errorf("%d nodes exceed the %d that have fixed ports", options.NodeCount, maxCount)
	}
	return options, nil
}

// StartHost starts the members of Spec.Hosts[hostIndex]. Every machine derives the same genesis from
// the same Spec, without contacting another. It does not wait for readiness, which depends on the other machines.
func StartHost(ctx context.Context, spec Spec, hostIndex int) (*Cluster, error) {
	options, err := spec.buildHostOptions()
	if err != nil {
		return nil, err
	}
	if spec.StartTime.IsZero() {
		return nil, errors.New("the start time is required, since it is part of genesis")
	}
	if err := spec.ValidateHost(hostIndex); err != nil {
		return nil, err
	}
	members := spec.ListHostMembers(hostIndex)
	if len(members) == 0 {
		return nil, fmt.Errorf("host index %d has none of the %d nodes on %d hosts", hostIndex, options.NodeCount, len(spec.Hosts))
	}
	listenHost := "0.0.0.0"
	if host := spec.Hosts[hostIndex]; net.ParseIP(host).IsLoopback() {
		listenHost = host
	}
	return startMembers(ctx, spec, members, listenHost, func(_ int, command []string) []string { return command })
}

// startMembers starts the nodes of members at their addresses on Spec.Hosts, each with the command line that wrapCommand returns.
func startMembers(ctx context.Context, spec Spec, members []int, listenHost string, wrapCommand func(member int, command []string) []string) (*Cluster, error) {
	options, err := spec.buildHostOptions()
	if err != nil {
		return nil, err
	}
	options.WrapCommand = func(index int, command []string) []string { return wrapCommand(members[index], command) }
	options.GetPlacement = func(member int) devnet.Placement {
		placement := devnet.Placement{IsRemote: !slices.Contains(members, member)}
		placement.PeerAddress, _ = formatAddresses(spec.getHost(member), member)
		placement.PeerListenAddress, placement.APIListenAddress = formatAddresses(listenHost, member)
		return placement
	}
	description, err := Describe(spec)
	if err != nil {
		return nil, err
	}
	cluster, err := startCluster(ctx, &spec, options, func(d *devnet.Devnet) error {
		for index, member := range members {
			d.Nodes[index].APIURL = spec.getAPIURL(member)
		}
		return d.StartNodes()
	})
	if err == nil {
		cluster.tlsConfig = description.TLSConfig
	}
	return cluster, err
}

func (s *Spec) getAPIURL(member int) string {
	_, apiAddress := formatAddresses(s.getHost(member), member)
	return "https://" + apiAddress
}

// Description is what a driver needs to reach the nodes that StartHost starts.
type Description struct {
	// Nodes holds every member, without the fields that only its own machine knows.
	Nodes     []devnet.Node
	TLSConfig *tls.Config
}

// Describe derives the Description from spec alone.
func Describe(spec Spec) (Description, error) {
	options, err := spec.buildHostOptions()
	if err != nil {
		return Description{}, err
	}
	certificate, err := buildCertificate(&spec)
	if err != nil {
		return Description{}, err
	}
	description := Description{TLSConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	description.TLSConfig.RootCAs.AddCert(certificate)
	for member := range options.NodeCount {
		node := options.DescribeMember(member)
		node.APIURL, node.APIToken = spec.getAPIURL(member), getToken(spec.Seed, member)
		description.Nodes = append(description.Nodes, node)
	}
	for member, node := range description.Nodes[:options.SecondaryCount] {
		node.APIURL, node.IsSecondary, node.IsProducer, node.IsSigner = spec.getAPIURL(options.NodeCount+member), true, false, false
		description.Nodes = append(description.Nodes, node)
	}
	return description, nil
}
