package labnet

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// The values of Fault.Action.
const (
	// ActionKill sends SIGKILL.
	ActionKill = "kill"
	// ActionRestart starts the nodes, after killing those that still run.
	ActionRestart = "restart"
	ActionPause   = "pause"
	ActionResume  = "resume"
	// ActionWipe kills the nodes and deletes their data directories. They stay down until a restart.
	ActionWipe = "wipe"
	// ActionCopyDisk kills the nodes and copies their data directories, and ActionRestoreDisk kills
	// them and replaces the directories with those copies. They stay down until a restart.
	ActionCopyDisk    = "copy-disk"
	ActionRestoreDisk = "restore-disk"
	// ActionBackup downloads a backup from the running nodes, and ActionRestoreBackup kills them and restores
	// their last one. They stay down until a restart.
	ActionBackup        = "backup"
	ActionRestoreBackup = "restore-backup"
	// ActionPartition separates Sides from each other, and replaces any earlier partition. A member
	// on no side reaches all.
	ActionPartition = "partition"
	ActionHeal      = "heal"
	// ActionByzantine makes the nodes show Behaviors from then on.
	ActionByzantine = "lie"
	// ActionDegrade applies Degradation to the nodes until the next ActionRecover.
	ActionDegrade = "degrade"
	ActionRecover = "recover"
	// ActionUpgrade is ActionRestart with this executable instead of Spec.ReleasedBinary.
	ActionUpgrade = "upgrade"
)

var actions = []string{
	ActionKill, ActionRestart, ActionPause, ActionResume, ActionWipe, ActionCopyDisk, ActionRestoreDisk, ActionPartition, ActionHeal, ActionByzantine,
	ActionBackup, ActionRestoreBackup, ActionDegrade, ActionRecover, ActionUpgrade, ActionCommittee, ActionRemove, ActionRevoke, ActionRotate, ActionActivate,
}

var actionsWithoutMembers = []string{ActionPartition, ActionHeal, ActionRecover, ActionActivate}

// maxFaultSeconds keeps every offset far from the overflow of time.Duration.
const maxFaultSeconds = 365 * 24 * 3600

// unboundedOffset ends a fault that the schedule does not repair.
const unboundedOffset = 2 * maxFaultSeconds * time.Second

// Fault is one step of a schedule. Members are identified by index.
type Fault struct {
	// AtSeconds counts from the start of the load.
	AtSeconds   float64     `json:"at_seconds"`
	Action      string      `json:"action"`
	Members     []int       `json:"members,omitempty"`
	Sides       [][]int     `json:"sides,omitempty"`
	Behaviors   []string    `json:"behaviors,omitempty"`
	Degradation Degradation `json:"degradation,omitzero"`
}

// GetOffset returns AtSeconds as a duration.
func (f Fault) GetOffset() time.Duration { return time.Duration(f.AtSeconds * float64(time.Second)) }

// LosesData reports whether the fault discards what its members' nodes have stored.
func (f Fault) LosesData() bool {
	return f.Action == ActionWipe || f.Action == ActionRestoreDisk || f.Action == ActionRestoreBackup
}

// StopsNodes reports whether the fault leaves its members' nodes down or paused.
func (f Fault) StopsNodes() bool {
	return f.Action == ActionKill || f.Action == ActionPause || f.Action == ActionCopyDisk || f.LosesData()
}

// StartsNodes reports whether the fault starts or resumes its members' nodes.
func (f Fault) StartsNodes() bool { return f.restartsNodes() || f.Action == ActionResume }

func (f Fault) restartsNodes() bool { return f.Action == ActionRestart || f.Action == ActionUpgrade }

// ReadFaults reads a JSON array of faults, and returns them in order of time.
func ReadFaults(path string) ([]Fault, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read faults: %w", err)
	}
	var faults []Fault
	if err = protocol.DecodeJSON(data, &faults); err == nil {
		err = ValidateFaults(faults, protocol.MaxMemberCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return sortFaults(faults), nil
}

func sortFaults(faults []Fault) []Fault {
	return slices.SortedStableFunc(slices.Values(faults), func(a, b Fault) int { return cmp.Compare(a.AtSeconds, b.AtSeconds) })
}

// ValidateFaults checks a schedule for a cluster of nodeCount members.
func ValidateFaults(faults []Fault, nodeCount int) error {
	var byzantineMembers []int
	for index, fault := range faults {
		err := cmp.Or(fault.validateFields(), checkMembers(slices.Concat(fault.Members, slices.Concat(fault.Sides...)), nodeCount))
		if err == nil && fault.Action == ActionByzantine {
			byzantineMembers = append(byzantineMembers, fault.Members...)
			err = checkMembers(byzantineMembers, nodeCount)
		}
		if err != nil {
			return fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	return nil
}

func (f Fault) validateFields() error {
	isPartition := f.Action == ActionPartition
	switch {
	case !slices.Contains(actions, f.Action):
		return fmt.Errorf("action %q is not one of %q", f.Action, actions)
	case !(f.AtSeconds >= 0 && f.AtSeconds <= maxFaultSeconds):
		return fmt.Errorf("at_seconds %g is outside the range 0 to %d", f.AtSeconds, maxFaultSeconds)
	case (len(f.Members) == 0) != slices.Contains(actionsWithoutMembers, f.Action):
		return fmt.Errorf("members is required for every action except %q, which take none", actionsWithoutMembers)
	case (f.Degradation != Degradation{}) != (f.Action == ActionDegrade):
		return errors.New("degradation is only for degrade, which requires it")
	case (len(f.Sides) > 0) != isPartition || len(f.Sides) == 1:
		return errors.New("sides is only for partition, which requires two or more")
	case (len(f.Behaviors) > 0) != (f.Action == ActionByzantine):
		return errors.New("behaviors is only for lie, which requires one or more")
	}
	return cmp.Or(f.Degradation.validateFields(), byzantine.ValidateBehaviors(f.Behaviors))
}

func checkMembers(members []int, nodeCount int) error {
	for index, member := range members {
		if member < 0 || member >= nodeCount {
			return fmt.Errorf("member %d is outside the range 0 to %d", member, nodeCount-1)
		}
		if slices.Contains(members[:index], member) {
			return fmt.Errorf("member %d is repeated", member)
		}
	}
	return nil
}

// separatesMembers reports whether the fault puts two members on different sides.
func (f Fault) separatesMembers(a, b int) bool {
	findSide := func(member int) int {
		return slices.IndexFunc(f.Sides, func(side []int) bool { return slices.Contains(side, member) })
	}
	sideA, sideB := findSide(a), findSide(b)
	return sideA >= 0 && sideB >= 0 && sideA != sideB
}
