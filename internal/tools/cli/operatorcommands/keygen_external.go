package operatorcommands

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/platform/sshagent"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

func formatExternalKeyFlag(purpose config.Purpose) string {
	return "external-" + string(purpose) + "-key"
}

// addExternalKeyFlags returns the function that reads the keys which those flags name.
func addExternalKeyFlags(command *cobra.Command) func() (config.ExternalKeys, error) {
	paths := map[config.Purpose]*string{}
	for _, purpose := range []config.Purpose{config.PurposePayment, config.PurposeAdministration} {
		paths[purpose] = command.Flags().String(formatExternalKeyFlag(purpose), "",
			fmt.Sprintf("instead of generating the %s key, use the one in a hardware module whose SSH public key is in `FILE`", purpose))
	}
	return func() (config.ExternalKeys, error) {
		keys := config.ExternalKeys{}
		for purpose, path := range paths {
			if !command.Flags().Changed(formatExternalKeyFlag(purpose)) {
				continue
			}
			signer, err := config.ReadSigner(*path)
			if err != nil {
				return nil, fmt.Errorf("--%s: %w", formatExternalKeyFlag(purpose), err)
			}
			if keys[purpose], _ = signer.(*sshagent.Signer); keys[purpose] == nil {
				return nil, fmt.Errorf("--%s: %s is a private key, expected an SSH public key", formatExternalKeyFlag(purpose), *path)
			}
		}
		return keys, nil
	}
}

func isExternalKey(path string) bool {
	signer, _ := config.ReadSigner(path) // An unreadable file may have a private key.
	_, isExternal := signer.(*sshagent.Signer)
	return isExternal
}
