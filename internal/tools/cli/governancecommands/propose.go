package governancecommands

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
	"github.com/lindqvist-cooperative/ledger/internal/tools/ceremony"
)

// changeFlags describes a change relative to the current configuration.
type changeFlags struct {
	descriptorFiles, reinstated, suspended, removed, recoveries    []string
	addedSigners, removedSigners, addedProducers, removedProducers []string
	currencies, issuers, removedIssuers, parameters, quotaWeights  []string
	protocolVersion                                                uint32
}

func (e *environment) newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "propose --key FILE [CHANGE FLAGS]", Short: "Propose a change and vote for it", Args: cobra.NoArgs,
		Long: "Propose a change and vote for it. The flags combine into one change, which applies entirely or not at all.",
	}
	f, flags := &changeFlags{}, command.Flags()
	flags.StringArrayVar(&f.descriptorFiles, "admit", nil, "admit the member in descriptor `FILE`, without roles (repeatable)")
	flags.StringSliceVar(&f.suspended, "suspend", nil, "suspend these `MEMBERS`, which lose their roles")
	flags.StringSliceVar(&f.reinstated, "reinstate", nil, "end the suspension of these `MEMBERS`")
	flags.StringSliceVar(&f.removed, "remove", nil, "remove these `MEMBERS` permanently")
	flags.StringSliceVar(&f.addedSigners, "add-signer", nil, "make these `MEMBERS` signers")
	flags.StringSliceVar(&f.removedSigners, "remove-signer", nil, "take the signer role from these `MEMBERS`")
	flags.StringSliceVar(&f.addedProducers, "add-producer", nil, "make these `MEMBERS` producers")
	flags.StringSliceVar(&f.removedProducers, "remove-producer", nil, "take the producer role from these `MEMBERS`")
	flags.StringArrayVar(&f.recoveries, "replace-keys", nil, "`MEMBER=FILE` sets the keys from 'keygen rotate' for a member that lost its administration key")
	flags.StringSliceVar(&f.currencies, "currency", nil, "add an ISO 4217 `CODE`, or CODE:EXPONENT for any other currency")
	flags.StringArrayVar(&f.issuers, "issuer", nil, "`CODE:MEMBER:CAP` adds an issuer or sets its cap (repeatable)")
	flags.StringArrayVar(&f.removedIssuers, "remove-issuer", nil, "`CODE:MEMBER` removes an issuer (repeatable)")
	flags.StringArrayVar(&f.parameters, "parameter", nil, "`NAME=VALUE` sets a parameter (repeatable)")
	flags.StringSliceVar(&f.quotaWeights, "quota-weight", nil, "`MEMBER=WEIGHT` scales a member's quotas of bytes, entries and memory (repeatable)")
	flags.Uint32Var(&f.protocolVersion, "protocol-version", 0, "activate protocol `VERSION`; nodes that lack it halt")
	return e.addSigning(command, func(state *administration.State, _ []string) (governance.Action, error) {
		change, err := f.buildChange(state.Current)
		if err != nil {
			return governance.Action{}, err
		}
		return governance.Action{Type: governance.ActionPropose, Change: state.PrepareProposal(change)}, nil
	})
}

func sortNames(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func (f *changeFlags) buildChange(current *protocol.Configuration) (*governance.Change, error) {
	change := &governance.Change{Reinstate: sortNames(f.reinstated), Suspend: sortNames(f.suspended), Remove: sortNames(f.removed), ProtocolVersion: f.protocolVersion}
	for _, addPart := range []func(*governance.Change, *protocol.Configuration) error{f.addAdmissions, f.addRoles, f.addQuotaWeights, f.addRecoveries, f.addCurrencies, f.addParameters} {
		if err := addPart(change, current); err != nil {
			return nil, err
		}
	}
	if change.ComputeHash() == new(governance.Change).ComputeHash() {
		return nil, errors.New("the flags describe no change; see 'lindqvist governance propose --help'")
	}
	change.ReplacedHash = change.ComputeReplacedHash(current)
	return change, nil
}

// addAdmissions leaves out the offered roles: the new node cannot connect before its admission, so it
// would start as an absent signer and producer.
func (f *changeFlags) addAdmissions(change *governance.Change, _ *protocol.Configuration) error {
	for _, path := range f.descriptorFiles {
		descriptor, err := ceremony.ReadDescriptor(path)
		if err != nil {
			return fmt.Errorf("--admit: %w", err)
		}
		descriptor.Member.IsProducer, descriptor.Member.IsSigner = false, false
		change.Admit = append(change.Admit, descriptor.Member)
	}
	slices.SortFunc(change.Admit, func(a, b protocol.Member) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

func (f *changeFlags) addRoles(change *governance.Change, current *protocol.Configuration) error {
	for _, name := range sortNames(slices.Concat(f.addedSigners, f.removedSigners, f.addedProducers, f.removedProducers)) {
		index := findMember(current, name)
		if index < 0 {
			return fmt.Errorf("%q is not a member; a role needs an earlier admission", name)
		}
		isSigner, signerErr := resolveRole(name, current.Members[index].IsSigner, f.addedSigners, f.removedSigners)
		isProducer, producerErr := resolveRole(name, current.Members[index].IsProducer, f.addedProducers, f.removedProducers)
		if err := errors.Join(signerErr, producerErr); err != nil {
			return err
		}
		change.Roles = append(change.Roles, governance.Roles{Member: name, IsSigner: isSigner, IsProducer: isProducer})
	}
	return nil
}

func findMember(current *protocol.Configuration, name string) (index int) {
	return slices.IndexFunc(current.Members, func(member *protocol.Member) bool { return member.Name == name })
}

func resolveRole(name string, hasRole bool, added, removed []string) (bool, error) {
	isAdded, isRemoved := slices.Contains(added, name), slices.Contains(removed, name)
	if isAdded && isRemoved {
		return false, fmt.Errorf("member %q is both added to and removed from a role", name)
	}
	return isAdded || (hasRole && !isRemoved), nil
}

func (f *changeFlags) addRecoveries(change *governance.Change, current *protocol.Configuration) error {
	for _, text := range sortNames(f.recoveries) {
		name, path, _ := strings.Cut(text, "=")
		if path == "" {
			return fmt.Errorf("--replace-keys %q: expected MEMBER=FILE", text)
		}
		update, err := readUpdate(path, "")
		if err != nil {
			return fmt.Errorf("--replace-keys %q: %w", text, err)
		}
		update = update.OmitCurrentValues(current, name)
		update.Proofs = governance.KeyProofs{} // A vote needs none.
		change.Updates = append(change.Updates, governance.MemberUpdate{Member: name, Update: update})
	}
	return nil
}

// addCurrencies lists each new or edited currency with all of its issuers, since a change replaces them.
func (f *changeFlags) addCurrencies(change *governance.Change, current *protocol.Configuration) error {
	edited := map[string]*protocol.Currency{}
	for _, text := range f.currencies {
		currency, err := ceremony.ParseCurrency(text)
		if err == nil && current.FindCurrency(currency.Code) != nil {
			err = errors.New("the ledger already has this currency")
		} else if err == nil && edited[currency.Code.String()] != nil {
			err = errors.New("this currency is stated twice")
		}
		if err != nil {
			return fmt.Errorf("--currency %q: %w", text, err)
		}
		edited[currency.Code.String()] = &currency
	}
	for index, text := range slices.Concat(f.removedIssuers, f.issuers) {
		codeText, rest, _ := strings.Cut(text, ":")
		name, _, _ := strings.Cut(rest, ":")
		if edited[codeText] == nil {
			code, _ := protocol.ParseCurrencyCode(codeText) // The ledger has no currency with an invalid code.
			existing := current.FindCurrency(code)
			if existing == nil {
				return fmt.Errorf("issuer %q: the ledger has no currency %q", text, codeText)
			}
			edited[codeText] = new(*existing)
		}
		currency := edited[codeText]
		others := slices.DeleteFunc(slices.Clone(currency.Issuers), func(issuer protocol.Issuer) bool { return issuer.Member == name })
		if index < len(f.removedIssuers) && len(others) == len(currency.Issuers) {
			return fmt.Errorf("--remove-issuer %q: expected CODE:MEMBER of a current issuer", text)
		}
		currency.Issuers = others
	}
	for _, code := range slices.Sorted(maps.Keys(edited)) {
		change.Currencies = append(change.Currencies, *edited[code])
	}
	for _, text := range slices.Sorted(slices.Values(f.issuers)) {
		if err := ceremony.AddIssuer(change.Currencies, text); err != nil {
			return fmt.Errorf("--issuer %q: %w", text, err)
		}
	}
	return nil
}

func (f *changeFlags) addParameters(change *governance.Change, current *protocol.Configuration) error {
	if len(f.parameters) == 0 {
		return nil
	}
	change.Parameters = new(current.Parameters)
	return ceremony.SetParameters(change.Parameters, f.parameters)
}

func (f *changeFlags) addQuotaWeights(change *governance.Change, _ *protocol.Configuration) error {
	for _, text := range sortNames(f.quotaWeights) {
		name, weightText, _ := strings.Cut(text, "=")
		switch weight, err := strconv.ParseUint(weightText, 10, 16); {
		case err != nil || weight == 0:
			return fmt.Errorf("--quota-weight %q: expected MEMBER=WEIGHT with a weight of 1 to %d", text, protocol.MaxQuotaWeight)
		case slices.ContainsFunc(change.QuotaWeights, func(other governance.QuotaWeight) bool { return other.Member == name }):
			return fmt.Errorf("--quota-weight %q: member %q has two different weights", text, name)
		default:
			change.QuotaWeights = append(change.QuotaWeights, governance.QuotaWeight{Member: name, Weight: uint16(weight)})
		}
	}
	return nil
}
