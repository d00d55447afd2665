package labnet

import (
	"fmt"
	"slices"

	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// pinNodes makes options start each node on CoresPerNode cores of its own, from FirstCore on.
func (s *Spec) pinNodes(options *devnet.Options) {
	if s.CoresPerNode <= 0 {
		return
	}
	wrapCommand := options.WrapCommand
	options.WrapCommand = func(index int, command []string) []string {
		if wrapCommand != nil {
			command = wrapCommand(index, command)
		}
		firstCore := s.FirstCore + index*s.CoresPerNode
		cores := fmt.Sprintf("%d-%d", firstCore, firstCore+s.CoresPerNode-1)
		return slices.Concat([]string{"taskset", "-c", cores, "env", fmt.Sprintf("GOMAXPROCS=%d", max(2, s.CoresPerNode))}, command)
	}
}
