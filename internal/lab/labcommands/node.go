package labcommands

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/lab/byzantine"
	"github.com/lindqvist-cooperative/ledger/internal/lab/labnet"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/operatorcommands"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

const (
	profileURLFileName = "pprof.url"
	// mixedBehaviorSeed is fixed, so that runs of the mixed behavior are comparable.
	mixedBehaviorSeed = 1
)

// NewNodeCommand returns the command that runs one node under emulated conditions.
func NewNodeCommand() *cobra.Command {
	var conditionsPath string
	var signerDelay time.Duration
	var servesProfiles, ignoresStalls bool
	command := operatorcommands.NewNodeCommand(func(command *cobra.Command, configPath string, config *node.Config) error {
		if servesProfiles {
			if err := serveProfiles(filepath.Join(filepath.Dir(configPath), profileURLFileName)); err != nil {
				return err
			}
		}
		if signerDelay > 0 && config.Keys.Payment != nil {
			if err := movePaymentKeyToAgent(command.Context(), &config.Keys, filepath.Dir(configPath), signerDelay); err != nil {
				return err
			}
		}
		epoch := protocol.NewNetwork(config.Genesis).GetCurrentEpoch()
		member, isMember := epoch.FindMember(config.Member)
		if !isMember {
			return fmt.Errorf("member %q is not in genesis", config.Member)
		}
		self := config.Keys.FindNodeIndex(epoch, member)
		emulator, err := labnet.NewEmulator(command.Context(), conditionsPath, self)
		if err != nil {
			return err
		}
		if attack, isByzantine := emulator.FindAttack(); isByzantine {
			if config.Hooks, err = buildByzantineHooks(self, attack); err != nil {
				return err
			}
		}
		config.Hooks.HostClock, config.Hooks.FileSystem, config.Hooks.WrapListener = emulator.NewClock(), emulator.NewFileSystem(), emulator.WrapListener
		config.Collectors = append(config.Collectors, labnet.NewHostCollectors()...)
		config.Hooks.Dial, config.IgnoresStalls = emulator.Dial, ignoresStalls
		return nil
	})
	command.Short = "Run one node under emulated conditions; devnet and bench start it"
	command.Flags().StringVar(&conditionsPath, "conditions", "", "the cluster's conditions.json `FILE`")
	command.Flags().BoolVar(&servesProfiles, "pprof", false, "serve pprof on a loopback port, and write its URL to "+profileURLFileName+" beside the configuration")
	command.Flags().BoolVar(&ignoresStalls, "ignore-stalls", false, "keep accepting transfers and filling blocks while finality is stalled")
	command.Flags().DurationVar(&signerDelay, "signer-delay", 0, "sign payments through an SSH agent that takes this long per signature")
	usage.RequireFlags(command, "conditions")
	return command
}

// buildByzantineHooks alone makes a node Byzantine: it turns attack.Behaviors and
// attack.GetStartTime into the WrapMachine and WrapSend hooks.
func buildByzantineHooks(self protocol.MemberIndex, attack labnet.Attack) (node.Hooks, error) {
	byzantineConfig := byzantine.Config{Self: self, Behaviors: attack.Behaviors, GetStartTime: attack.GetStartTime, Seed: mixedBehaviorSeed, Keys: map[protocol.MemberIndex]byzantine.Keys{}}
	for _, member := range attack.Members {
		byzantineConfig.Members = append(byzantineConfig.Members, protocol.MemberIndex(member))
		byzantineConfig.Keys[protocol.MemberIndex(member)] = byzantine.Keys{
			Consensus: protocol.NewSigner(attack.GetSecret(member, config.PurposeConsensus)), Payment: protocol.NewSigner(attack.GetSecret(member, config.PurposePayment)),
		}
	}
	byzantineNode, err := byzantine.New(byzantineConfig)
	return node.Hooks{WrapMachine: byzantineNode.WrapMachine, WrapSend: byzantineNode.WrapSend}, err
}

// serveProfiles serves until the process exits.
func serveProfiles(urlPath string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() { _ = (&http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}).Serve(listener) }()
	return devnet.ReplaceFile(urlPath, func(file io.Writer) error {
		_, err := fmt.Fprintf(file, "http://%s/debug/pprof\n", listener.Addr())
		return err
	})
}
