package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lindqvist-cooperative/ledger/internal/platform/loopback"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/storage/durablefile"
)

// Options configures a devnet.
type Options struct {
	Layout
	// GetNodeArguments, if not nil, returns what follows `node --config FILE` in the command of each
	// node. That command runs this executable.
	GetNodeArguments func(directory string) []string
	// LogDirectory receives one log file per node. The default is each member's directory.
	LogDirectory string
	// WrapCommand, unless nil, returns the command line that executes the command of Nodes[index].
	WrapCommand func(index int, command []string) []string
	// ReportExit, if not nil, is called for a node that exits without having been told to.
	ReportExit func(error)
}

// Devnet supervises the node processes of one directory. It never restarts a node by itself.
type Devnet struct {
	Directory   string
	GenesisFile string
	Genesis     *protocol.Genesis
	// Nodes holds the members that run on this machine, with the process IDs of their first start.
	// The methods of Devnet take an index into it.
	Nodes []Node

	options     Options
	isTemporary bool
	lock        io.Closer
	ports       *loopback.PortReservations
	// isStarting is set while StartAndWait returns an exit as its error, instead of ReportExit.
	isStarting atomic.Bool

	mutex     sync.Mutex
	processes []*process // The latest one of each node.
	isStopped bool
}

// Open locks the directory, creates or resumes its ledger, and reserves its ports. It starts no
// process. The caller must call Stop.
func Open(ctx context.Context, options Options) (*Devnet, error) {
	d := &Devnet{options: options, isTemporary: options.Directory == "", ports: loopback.NewPortReservations()}
	if err := d.openLayout(ctx); err != nil {
		return nil, errors.Join(err, d.releaseResources())
	}
	d.processes = make([]*process, len(d.Nodes))
	return d, nil
}

func (d *Devnet) openLayout(ctx context.Context) (err error) {
	if err := d.lockDirectory(); err != nil {
		return err
	}
	layout := &d.options.Layout
	layout.Directory, d.GenesisFile = d.Directory, filepath.Join(d.Directory, genesisFileName)
	if err := layout.removeIncompleteLayout(); err != nil {
		return err
	}
	if _, statErr := os.Stat(d.GenesisFile); errors.Is(statErr, os.ErrNotExist) {
		d.Genesis, err = layout.createLayout(d.ports)
	} else if err = removeDurably(layout.getPath(manifestFileName)); err == nil {
		d.Genesis, err = layout.resumeLayout()
	}
	if err != nil {
		return err
	}
	memberCount := CountMembers(d.Genesis)
	for member := range d.Genesis.Configuration.Members {
		if layout.GetPlacement != nil && layout.GetPlacement(member).IsRemote {
			continue
		}
		node, err := d.loadNode(ctx, d.Genesis.Configuration.Members[member], layout.getNodeDirectory(member, memberCount))
		if err != nil {
			return fmt.Errorf("%s: %w", d.Genesis.Configuration.Members[member].Name, err)
		}
		d.Nodes = append(d.Nodes, node)
	}
	return nil
}

func (d *Devnet) lockDirectory() (err error) {
	directory := d.options.Directory
	if d.isTemporary {
		if directory, err = os.MkdirTemp("", "lindqvist-devnet-"); err != nil {
			return err
		}
	}
	if d.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := durablefile.CreateDirectory(vfs.Default, d.Directory); err != nil {
		return err
	}
	if d.lock, err = vfs.Default.Lock(filepath.Join(d.Directory, lockFileName)); err != nil {
		return fmt.Errorf("lock %s, which another devnet may be using: %w", d.Directory, err)
	}
	return nil
}

// loadNode describes a node from its files, so that a user's edits to them are respected.
func (d *Devnet) loadNode(ctx context.Context, member *protocol.Member, directory string) (Node, error) {
	configPath := filepath.Join(directory, config.FileName)
	file, err := config.ReadFile(configPath)
	if err != nil {
		return Node{}, err
	}
	token, tokenErr := config.ReadToken(config.ResolvePath(directory, file.API.TokenFile))
	executable, executableErr := os.Executable()
	if err := cmp.Or(tokenErr, executableErr,
		d.ports.ReserveStoredAddress(ctx, file.Peer.ListenAddress), d.ports.ReserveStoredAddress(ctx, file.API.ListenAddress),
	); err != nil {
		return Node{}, err
	}
	node := Node{
		Member: member.GetOwnerName(), Region: member.Region, IsProducer: member.IsProducer, IsSigner: member.IsSigner, IsSecondary: member.IsSecondary(),
		APIURL: "http://" + file.API.ListenAddress, APIToken: token, DataDirectory: config.ResolvePath(directory, file.DataDirectory),
		Command: []string{executable, "node", "--config", configPath}, LogFile: filepath.Join(directory, "node.log"),
	}
	if file.API.TLSCertificateFile != "" {
		node.APIURL = "https://" + file.API.ListenAddress
	}
	if d.options.LogDirectory != "" {
		node.LogFile = filepath.Join(d.options.LogDirectory, node.GetName()+".log")
	}
	if d.options.GetNodeArguments != nil {
		node.Command = append(node.Command, d.options.GetNodeArguments(d.Directory)...)
	}
	return node, nil
}

// StartNodes starts every node for the first time.
func (d *Devnet) StartNodes() error {
	for index := range d.Nodes {
		if err := d.StartNode(index); err != nil {
			return err
		}
		d.Nodes[index].PID = d.GetPID(index)
	}
	return nil
}

// Stop ends every node, waits for it, and removes a temporary directory. Later calls do nothing.
func (d *Devnet) Stop() error {
	d.mutex.Lock()
	wasStopped := d.isStopped
	d.isStopped = true // From here on, processes does not change.
	d.mutex.Unlock()
	if wasStopped {
		return nil
	}
	var group sync.WaitGroup
	for _, process := range d.processes {
		if process != nil {
			group.Go(process.terminateProcess)
		}
	}
	group.Wait()
	return errors.Join(removeDurably(filepath.Join(d.Directory, manifestFileName)), d.releaseResources())
}

func (d *Devnet) releaseResources() (err error) {
	d.ports.ReleaseAll()
	if d.lock != nil {
		err = d.lock.Close()
	}
	if d.isTemporary {
		err = errors.Join(err, os.RemoveAll(d.Directory))
	}
	return err
}
