package labnet

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const diskCopySuffix = ".copy"

// Cluster is the lab nodes that run on this machine. Nodes, Stop and CheckNodes come from Devnet.
type Cluster struct {
	*devnet.Devnet
	conditions Conditions
	startedAt  time.Time
	tlsConfig  *tls.Config // Of the nodes' API on Spec.Hosts.
	// manifestMutex is shared by the writers of single elements of Nodes, and exclusive for the reader of all.
	manifestMutex sync.RWMutex
	// upgradedCommands has each node's command after ActionUpgrade, if the nodes start as Spec.ReleasedBinary.
	upgradedCommands [][]string
}

// Start runs every node on loopback, as `node` of this executable, and waits until all are ready.
// ctx limits only the start.
func Start(ctx context.Context, spec Spec) (*Cluster, error) {
	if len(spec.Hosts) > 0 {
		return nil, fmt.Errorf("a local cluster cannot use hosts %q", spec.Hosts)
	}
	return startCluster(ctx, &spec, spec.buildOptions(), func(d *devnet.Devnet) error { return d.StartAndWait(ctx) })
}

func startCluster(ctx context.Context, spec *Spec, options devnet.Options, startNodes func(*devnet.Devnet) error) (*Cluster, error) {
	conditions := spec.buildConditions()
	if err := cmp.Or(conditions.validateNetwork(), spec.validateReleasedBinary()); err != nil {
		return nil, err
	}
	spec.pinNodes(&options)
	d, err := devnet.Open(ctx, options)
	if err != nil {
		return nil, err
	}
	conditions.MemberCount = devnet.CountMembers(d.Genesis)
	cluster := &Cluster{Devnet: d, conditions: conditions, startedAt: time.Now()}
	if spec.ReleasedBinary != "" {
		cluster.selectReleasedBinary(spec.ReleasedBinary)
	}
	if err = ValidateFaults(conditions.Faults, len(d.Genesis.Configuration.Members)); err == nil {
		err = cluster.writeConditions()
	}
	if err == nil {
		err = startNodes(d)
	}
	if err != nil {
		return nil, errors.Join(err, d.Stop())
	}
	return cluster, nil
}

func (c *Cluster) writeConditions() error {
	return c.conditions.writeFile(filepath.Join(c.Directory, conditionsFileName))
}

// RunFaults announces loadStart to the local nodes, which apply partitions and attacks themselves, and
// applies the other faults to them on time. It returns after the last fault, or when ctx ends.
// It continues after a failed fault, and returns every failure.
// Faults that were due before the cluster started, as after a power loss, are not repeated: only
// the nodes that they left down or paused are put in that state.
func (c *Cluster) RunFaults(ctx context.Context, loadStart time.Time) error {
	c.conditions.LoadStart = loadStart
	if err := c.writeConditions(); err != nil {
		return err
	}
	// Each node follows the schedule on its own, so that a slow restore delays no fault of another node.
	faults := collapseFaults(c.conditions.Faults, c.startedAt.Sub(loadStart))
	var group sync.WaitGroup
	errs := make([]error, len(c.Nodes))
	for index := range c.Nodes {
		group.Go(func() { errs[index] = c.runNodeFaults(ctx, index, faults, loadStart) })
	}
	group.Wait()
	return errors.Join(append(errs, ctx.Err())...)
}

// collapseFaults returns faults in order of time, with those before elapsed replaced by their effect.
func collapseFaults(faults []Fault, elapsed time.Duration) []Fault {
	var collapsed []Fault
	actions := map[int]string{} // By member: the latest past action on its process.
	for _, fault := range slices.DeleteFunc(sortFaults(faults), Fault.IsGovernance) {
		if fault.GetOffset() >= elapsed {
			collapsed = append(collapsed, fault)
			continue
		}
		for _, member := range fault.Members {
			switch {
			case fault.Action == ActionKill || fault.Action == ActionCopyDisk || fault.LosesData():
				actions[member] = ActionKill
			case fault.restartsNodes() || ((fault.Action == ActionPause || fault.Action == ActionResume) && actions[member] != ActionKill):
				actions[member] = fault.Action
			}
		}
	}
	for member, action := range actions {
		if action == ActionKill || action == ActionPause || action == ActionUpgrade {
			collapsed = slices.Insert(collapsed, 0, Fault{AtSeconds: elapsed.Seconds(), Action: action, Members: []int{member}})
		}
	}
	return collapsed
}

func (c *Cluster) runNodeFaults(ctx context.Context, index int, faults []Fault, loadStart time.Time) (faultErr error) {
	name := c.Nodes[index].GetName()
	faults = slices.DeleteFunc(slices.Clone(faults), func(fault Fault) bool {
		return !slices.ContainsFunc(fault.Members, func(member int) bool { return devnet.GetNodeName(member, c.conditions.MemberCount) == name })
	})
	for faultIndex, fault := range faults {
		err := devnet.Sleep(ctx, time.Until(loadStart.Add(fault.GetOffset())))
		if err != nil {
			break
		}
		retryEndOffset := fault.GetOffset() + backupRetryTimeout
		if faultIndex+1 < len(faults) {
			retryEndOffset = min(retryEndOffset, faults[faultIndex+1].GetOffset())
		}
		if err := c.applyAction(ctx, fault.Action, index, loadStart.Add(retryEndOffset)); err != nil {
			faultErr = errors.Join(faultErr, fmt.Errorf("fault %q at %g s on node %s: %w", fault.Action, fault.AtSeconds, name, err))
		}
	}
	return faultErr
}

// restartNode starts a killed node with command, and records its process in the manifest.
func (c *Cluster) restartNode(index int, command []string) error {
	c.manifestMutex.RLock()
	c.Nodes[index].Command = command
	err := c.StartNode(index)
	c.manifestMutex.RUnlock()
	c.manifestMutex.Lock()
	defer c.manifestMutex.Unlock()
	return errors.Join(err, c.WriteManifest())
}

func (c *Cluster) applyAction(ctx context.Context, action string, index int, retryDeadline time.Time) error {
	switch action {
	case ActionPause:
		return c.SignalNode(index, syscall.SIGSTOP)
	case ActionResume:
		return c.SignalNode(index, syscall.SIGCONT)
	case ActionBackup:
		return c.downloadBackupWithRetries(ctx, c.Nodes[index], retryDeadline)
	case ActionByzantine, ActionDegrade:
		return nil
	}
	if err := c.KillNode(index); err != nil {
		return err
	}
	dataDirectory := c.Nodes[index].DataDirectory
	switch action {
	case ActionWipe:
		return os.RemoveAll(dataDirectory)
	case ActionCopyDisk:
		return replaceDirectory(dataDirectory+diskCopySuffix, dataDirectory)
	case ActionRestoreDisk:
		return replaceDirectory(dataDirectory, dataDirectory+diskCopySuffix)
	case ActionRestoreBackup:
		return restoreBackup(c.Nodes[index])
	case ActionUpgrade:
		return c.restartNode(index, c.upgradedCommands[index])
	case ActionRestart:
		return c.restartNode(index, c.Nodes[index].Command)
	}
	return nil
}

// KillNodes ends every node at once, for a ledger that is about to be deleted.
func (c *Cluster) KillNodes() (err error) {
	for index := range c.Nodes {
		err = errors.Join(err, c.SignalNode(index, syscall.SIGKILL))
	}
	return err
}

// replaceDirectory syncs the copy, so that a later power loss leaves it old but not torn.
func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if err := os.Mkdir(destination, 0o700); err != nil {
		return err
	}
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	return filepath.Walk(destination, func(path string, _ os.FileInfo, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}
