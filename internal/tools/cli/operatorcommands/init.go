package operatorcommands

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/server/node"
)

// initGracePeriod is the time after the start time of genesis in which no signer can have voted, lost its disks and been set up
// again. It lets a script found a ledger that starts at once.
const initGracePeriod = 15 * time.Second

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Write a new node's configuration and API token, and create its vote log", Args: cobra.NoArgs,
		Long: "Write DIR/" + config.FileName + " and an API token, and create the vote log. DIR holds what keygen and genesis wrote.\n" +
			"As in the configuration, relative paths start at DIR.\n\n" +
			"Run it once, for a member that has never voted. After a lost disk, start the node with its old\n" +
			"configuration instead. After the start time of genesis, init cannot know that the member has never voted,\n" +
			"so a signer then waits for replies from all other signers, or from a quorum that votes.",
	}
	file, flags := config.GetDefaultFile(), command.Flags()
	directory := flags.String("directory", ".", "the member's `DIR`")
	flags.StringVar(&file.Member, "member", "", "the member's `NAME` (default: the one with this identity key)")
	flags.StringVar(&file.GenesisFile, "genesis", file.GenesisFile, "the genesis `FILE`")
	flags.StringVar(&file.EpochsFile, "epochs", "", "`FILE` from 'governance export-epochs', for a member or secondary node added after genesis")
	flags.StringVar(&file.BalancesFile, "balances", file.BalancesFile, "the opening balances `FILE` that genesis wrote")
	flags.StringVar(&file.DataDirectory, "data-dir", "", "the node's data `DIRECTORY` (default: "+packagedDataDirectory+" for "+packagedConfigDirectory+", otherwise data)")
	flags.StringVar(&file.API.TokensDirectory, "tokens-dir", file.API.TokensDirectory, "the `DIRECTORY` of the tokens and the vote log's watermark, on another volume than the data")
	isSingleVolume := flags.Bool("single-volume", false, "permit both directories on one volume, which must then never return to an old image")
	flags.StringVar(&file.Peer.ListenAddress, "peer-listen-address", "", "`HOST:PORT` for other members (default: the registered port)")
	flags.StringVar(&file.API.ListenAddress, "api-listen-address", file.API.ListenAddress, "`HOST:PORT` of the API")
	flags.StringVar(&file.API.TLSCertificateFile, "tls-certificate", "", "PEM certificate `FILE`, required unless the API is on loopback")
	flags.StringVar(&file.API.TLSKeyFile, "tls-key", "", "PEM private key `FILE` of that certificate")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configPath := filepath.Join(*directory, config.FileName)
		if err := config.CheckAbsent(configPath); err != nil {
			return fmt.Errorf("%w; after a lost disk, start the node without init", err)
		}
		file.DataDirectory = cmp.Or(file.DataDirectory, getDefaultDataDirectory(*directory))
		genesis, err := config.ReadGenesis(config.ResolvePath(*directory, file.GenesisFile))
		if err != nil {
			return err
		}
		configuration := &genesis.Configuration
		if file.EpochsFile != "" {
			epochs, err := config.ReadEpochs(config.ResolvePath(*directory, file.EpochsFile), genesis)
			if err != nil {
				return err
			}
			configuration = epochs.Last.Configuration
		}
		if err := completeFromConfiguration(&file, *directory, configuration); err != nil {
			return err
		}
		// The nodes of a ledger on loopback share one machine anyway.
		if host, _, err := net.SplitHostPort(file.Peer.ListenAddress); err == nil && !config.IsLoopbackHost(host) && !*isSingleVolume {
			if err := checkSeparateVolumes(config.ResolvePath(*directory, file.DataDirectory), config.ResolvePath(*directory, file.API.TokensDirectory)); err != nil {
				return err
			}
		}
		if err := initializeNode(&file, *directory, genesis); err != nil {
			return err
		}
		if path := config.GetKeyPath(filepath.Join(*directory, config.KeyDirectoryName), config.PurposeAdministration); config.CheckAbsent(path) != nil && !isExternalKey(path) {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: move %s off this machine. The node does not use it.\n", path)
		}
		if file.EpochsFile != "" {
			fmt.Fprintf(command.OutOrStdout(), "Epoch %d has the configuration hash %s. Confirm it with another member.\n", configuration.Number, configuration.ComputeHash())
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Initialized %s for genesis hash %s.\nThe API token is in %s. To start the node:\n\n  lindqvist node --config %s\n",
			file.Member, genesis.ComputeHash(), config.ResolvePath(*directory, file.API.TokenFile), configPath)
		return err
	}
	return command
}

// The systemd unit of the package cannot write below packagedConfigDirectory, except to its tokens.
const (
	packagedConfigDirectory = "/etc/lindqvist"
	packagedDataDirectory   = "/var/lib/lindqvist"
)

func getDefaultDataDirectory(configDirectory string) string {
	if path, err := filepath.Abs(configDirectory); err == nil && path == packagedConfigDirectory {
		return packagedDataDirectory
	}
	return config.GetDefaultFile().DataDirectory
}

// completeFromConfiguration fills in the member and its peer address.
func completeFromConfiguration(file *config.File, directory string, configuration *protocol.Configuration) error {
	identityPath := config.ResolvePath(directory, file.Keys.IdentityFile)
	seed, err := config.ReadSigningKey(identityPath)
	if err != nil {
		return err
	}
	identity, members := protocol.NewSigner(seed).GetPublicKey(), configuration.Members
	index := slices.IndexFunc(members, func(member *protocol.Member) bool {
		return member.Keys.Identity == identity && member.State != protocol.MemberRemoved
	})
	if index < 0 {
		return fmt.Errorf("no member in epoch %d has the key %s; a member or secondary node added later needs --epochs with a file exported after its admission", configuration.Number, identityPath)
	}
	if file.Member != "" && file.Member != members[index].GetOwnerName() {
		return fmt.Errorf("--member is %q, but %s belongs to %q", file.Member, identityPath, members[index].GetOwnerName())
	}
	file.Member = members[index].GetOwnerName()
	if file.Peer.ListenAddress == "" {
		host, port, _ := net.SplitHostPort(members[index].Address) // The configuration is valid.
		if !config.IsLoopbackHost(host) {
			host = "" // The published address may belong to a firewall in front of this machine.
		}
		file.Peer.ListenAddress = net.JoinHostPort(host, port)
	}
	return nil
}

// initializeNode writes the configuration last, so that its existence marks a complete init.
func initializeNode(file *config.File, directory string, genesis *protocol.Genesis) error {
	if err := checkBalances(config.ResolvePath(directory, file.BalancesFile), genesis); err != nil {
		return err
	}
	if err := config.WriteToken(config.ResolvePath(directory, file.API.TokenFile), config.GenerateToken()); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	nodeConfig, err := file.Resolve(directory, io.Discard)
	if err != nil {
		return err
	}
	initialize := node.Initialize
	if time.Since(genesis.StartTime) > initGracePeriod {
		initialize = node.InitializeAfterStart
	}
	if err := initialize(nodeConfig.DataDirectory); err != nil {
		return err
	}
	return file.Create(filepath.Join(directory, config.FileName))
}

func checkBalances(path string, genesis *protocol.Genesis) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := protocol.NewNetwork(genesis).ReadOpeningBalances(file, func(protocol.OpeningBalance) error { return nil }); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
