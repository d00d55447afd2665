package labnet

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
)

const releasedConditionsFileName = "released-conditions.json"

// validateReleasedBinary refuses the conditions that the nodes of release 0.1.0 cannot emulate.
func (s *Spec) validateReleasedBinary() error {
	hasAction := func(action string) bool {
		return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == action })
	}
	switch {
	case s.ReleasedBinary == "" && hasAction(ActionUpgrade):
		return fmt.Errorf("the action %q requires --released-binary", ActionUpgrade)
	case s.ReleasedBinary == "":
		return nil
	case s.IsUneven || s.DisableStallRefusal || hasAction(ActionDegrade):
		return fmt.Errorf("--released-binary %q supports no uneven network, no degradation and no disabled stall refusal", s.ReleasedBinary)
	case s.HostNetwork != "" && s.HostNetwork != s.Network && s.HostNetwork != NetworkLAN:
		return fmt.Errorf("--released-binary %q cannot emulate network %s on --host-network %s", s.ReleasedBinary, s.Network, s.HostNetwork)
	}
	if _, err := exec.LookPath(s.ReleasedBinary); err != nil {
		return fmt.Errorf("--released-binary: %w", err)
	}
	return nil
}

// selectReleasedBinary has every node run the released lindqvist-lab until its ActionUpgrade.
func (c *Cluster) selectReleasedBinary(path string) {
	for index := range c.Nodes {
		command := slices.Clone(c.Nodes[index].Command)
		c.upgradedCommands = append(c.upgradedCommands, c.Nodes[index].Command)
		command[0], command[slices.Index(command, "--conditions")+1] = path, filepath.Join(c.Directory, releasedConditionsFileName)
		c.Nodes[index].Command = command
	}
}

// convertForRelease returns the conditions without the fields that release 0.1.0 refuses.
func (c Conditions) convertForRelease() Conditions {
	if c.HostNetwork == c.Network {
		c.Network = NetworkLAN
	}
	return Conditions{Network: c.Network, LossPercent: c.LossPercent, Faults: c.Faults, LoadStart: c.LoadStart}
}
