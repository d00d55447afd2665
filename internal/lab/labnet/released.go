package labnet

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
)

func (s *Spec) validateReleasedBinary() error {
	hasUpgrade := slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == ActionUpgrade })
	switch {
	case s.ReleasedBinary == "" && hasUpgrade:
		return fmt.Errorf("the action %q requires --released-binary", ActionUpgrade)
	case s.ReleasedBinary == "":
		return nil
	case s.UsesDatagrams != nil && !*s.UsesDatagrams:
		return errors.New("--datagrams=false cannot be combined with --released-binary, which refuses the key peer.datagrams: use --udp-blocked-nodes")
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
		command[0] = path
		c.Nodes[index].Command = command
	}
}
