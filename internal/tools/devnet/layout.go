// Package devnet lays out a throwaway ledger in one directory and runs one process per node.
package devnet

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// The files in a devnet's directory, beside one directory per member.
const (
	genesisFileName     = "genesis.json"
	balancesFileName    = "opening-balances.csv"
	manifestFileName    = "devnet.json"
	environmentFileName = "env"
	lockFileName        = "devnet.lock"
	// incompleteFileName exists while the layout is written. It holds the node count, so that the
	// next start can remove exactly what an interrupted one left.
	incompleteFileName = "layout.incomplete"
)

// layoutConcurrency overlaps the fsyncs of several members' files.
const layoutConcurrency = 16

// Layout describes a devnet. Every zero field has a default, which on resuming is the stored value.
type Layout struct {
	// Directory is created if absent and resumed otherwise. Empty means a temporary directory, which
	// Devnet.Stop removes.
	Directory                             string
	NodeCount, ProducerCount, SignerCount int
	StartTime                             time.Time
	Timing                                *protocol.Timing
	Parameters                            *protocol.Parameters
	ProtocolVersion                       uint32 // Of genesis.
	QuotaWeight                           uint16 // Of every member. Zero selects the default.
	// SecondaryCount gives each of the first members a secondary node, beyond NodeCount. To GetKeys and
	// GetPlacement, the secondary of a member has the index NodeCount + member.
	SecondaryCount int

	// BalancesFile is a user's CSV file. WriteBalances writes the canonical file, in USD and EUR,
	// instead. With neither, each member has the funded accounts "usd" and "eur".
	BalancesFile  string
	WriteBalances func(io.Writer) error

	// GetKeys and GetToken return a member's secrets. The default is random ones.
	GetKeys  func(member int) config.PrivateKeys
	GetToken func(member int) string
	// GetRegionIndex replaces the function of that name.
	GetRegionIndex func(member int) int
	// GetPlacement says where a member runs. The default is this machine, on free loopback ports.
	GetPlacement func(member int) Placement
	// PrefersDefaultAPIAddress gives member 0 config.DefaultAPIListenAddress if that is free.
	PrefersDefaultAPIAddress bool
	// AdjustConfig edits a member's configuration before it is first written to directory.
	AdjustConfig func(directory string, file *config.File) error
}

// Placement is where one member runs.
type Placement struct {
	// PeerAddress is the address in genesis.
	PeerAddress                         string
	PeerListenAddress, APIListenAddress string
	// IsRemote is set for a member that another machine runs.
	IsRemote bool
}

func (l *Layout) getPath(name string) string { return filepath.Join(l.Directory, name) }

// GetNodeName is Node.GetName for the node with the given index in a ledger of memberCount members.
func GetNodeName(index, memberCount int) string {
	return Node{Member: GetMemberName(index % memberCount), IsSecondary: index >= memberCount}.GetName()
}

func (l *Layout) getNodeDirectory(index, memberCount int) string {
	return l.getPath(GetNodeName(index, memberCount))
}

// createLayout writes a new ledger. After an error it leaves the directory as it was.
func (l *Layout) createLayout(ports *loopback.PortReservations) (*protocol.Genesis, error) {
	if err := l.ApplyDefaults(); err != nil {
		return nil, err
	}
	if err := protocol.CheckLiveVersion(cmp.Or(l.ProtocolVersion, protocol.LatestVersion)); err != nil {
		return nil, err
	}
	if err := config.CheckAbsent(l.listPaths(l.NodeCount)...); err != nil {
		return nil, fmt.Errorf("%s holds no complete devnet, but %w", l.Directory, err)
	}
	placements, err := l.assignPlacements(ports)
	if err != nil {
		return nil, err
	}
	if err := config.CreateFile(l.getPath(incompleteFileName), fmt.Append(nil, l.NodeCount), config.PublicMode); err != nil {
		return nil, err
	}
	genesis, err := l.writeFiles(placements)
	if err != nil {
		return nil, errors.Join(err, l.removeIncompleteLayout())
	}
	return genesis, removeDurably(l.getPath(incompleteFileName))
}

func (l *Layout) listPaths(nodeCount int) []string {
	paths := []string{l.getPath(genesisFileName), l.getPath(balancesFileName), l.getPath(environmentFileName), l.getPath(manifestFileName)}
	for member := range nodeCount {
		paths = append(paths, l.getNodeDirectory(member, nodeCount), l.getNodeDirectory(nodeCount+member, nodeCount))
	}
	return paths
}

// removeIncompleteLayout removes an unfinished layout, on which no node has ever run.
func (l *Layout) removeIncompleteLayout() error {
	data, err := os.ReadFile(l.getPath(incompleteFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var nodeCount int
	if json.Unmarshal(data, &nodeCount) == nil { // Otherwise the interruption preceded every other file.
		for _, path := range l.listPaths(nodeCount) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return removeDurably(l.getPath(incompleteFileName))
}

func (l *Layout) assignPlacements(ports *loopback.PortReservations) ([]Placement, error) {
	placements := make([]Placement, l.NodeCount+l.SecondaryCount)
	for member := range placements {
		if l.GetPlacement != nil {
			placements[member] = l.GetPlacement(member)
			continue
		}
		peerAddress, peerErr := ports.ReserveFreeAddress()
		apiAddress, apiErr := ports.ReserveFreeAddress()
		if err := cmp.Or(peerErr, apiErr); err != nil {
			return nil, err
		}
		if member == 0 && l.PrefersDefaultAPIAddress && ports.ReserveAddress(config.DefaultAPIListenAddress) == nil {
			apiAddress = config.DefaultAPIListenAddress
		}
		placements[member] = Placement{PeerAddress: peerAddress, PeerListenAddress: peerAddress, APIListenAddress: apiAddress}
	}
	return placements, nil
}

func (l *Layout) writeFiles(placements []Placement) (*protocol.Genesis, error) {
	var keys []config.PrivateKeys
	var tokens []string
	for member := range l.NodeCount {
		keys, tokens = append(keys, l.GetKeys(member)), append(tokens, l.GetToken(member))
	}
	for member := range l.SecondaryCount {
		nodeKeys := l.GetKeys(l.NodeCount + member)
		for _, purpose := range []config.Purpose{config.PurposePayment, config.PurposeMemo, config.PurposeAdministration} {
			nodeKeys[purpose] = keys[member][purpose]
		}
		keys, tokens = append(keys, nodeKeys), append(tokens, tokens[member])
	}
	currencies, writeBalances, err := l.prepareBalances(l.NodeCount)
	if err != nil {
		return nil, err
	}
	genesis := l.buildGenesis(placements, keys, currencies)
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	hasher := sha256.New()
	if err := durablefile.Create(l.getPath(balancesFileName), config.PublicMode, func(file io.Writer) error {
		return writeBalances(io.MultiWriter(file, hasher))
	}); err != nil {
		return nil, err
	}
	genesis.BalancesHash = protocol.Hash(hasher.Sum(nil))
	var group errgroup.Group
	group.SetLimit(layoutConcurrency)
	for index, placement := range placements {
		if !placement.IsRemote {
			group.Go(func() error { return l.writeNode(index, placement, keys[index], tokens[index]) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return genesis, config.CreateJSONFile(l.getPath(genesisFileName), genesis)
}

func (l *Layout) writeNode(index int, placement Placement, keys config.PrivateKeys, token string) error {
	directory, file := l.getNodeDirectory(index, l.NodeCount), config.GetDefaultFile()
	file.Member = GetMemberName(index % l.NodeCount)
	file.GenesisFile, file.BalancesFile = filepath.Join("..", genesisFileName), filepath.Join("..", balancesFileName)
	file.Peer.ListenAddress, file.API.ListenAddress = placement.PeerListenAddress, placement.APIListenAddress
	if err := config.WriteKeys(filepath.Join(directory, config.KeyDirectoryName), keys); err != nil {
		return err
	}
	if err := config.WriteToken(filepath.Join(directory, file.API.TokenFile), token); err != nil {
		return err
	}
	if l.AdjustConfig != nil {
		if err := l.AdjustConfig(directory, &file); err != nil {
			return err
		}
	}
	if err := file.Create(filepath.Join(directory, config.FileName)); err != nil {
		return err
	}
	return node.Initialize(filepath.Join(directory, file.DataDirectory))
}

// resumeLayout reads the stored ledger, and refuses a layout that describes another one.
func (l *Layout) resumeLayout() (*protocol.Genesis, error) {
	genesis, err := config.ReadGenesis(l.getPath(genesisFileName))
	if err != nil {
		return nil, err
	}
	if err := l.checkGenesis(genesis); err != nil {
		return nil, fmt.Errorf("%s holds another ledger: %w; omit the option to resume it, or choose a new directory", l.Directory, err)
	}
	return genesis, nil
}
