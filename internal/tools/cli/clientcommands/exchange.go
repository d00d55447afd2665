package clientcommands

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/paymentfile"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/usage"
)

func newExchangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "exchange",
		Short: "Exchange two currencies with another member, atomically",
		Long:  "Exchange two currencies with another member. One writes an offer, the other accepts it, and the first submits it. Both legs apply, or neither.",
		Example: "  lindqvist exchange offer --devnet devnet --from usd --to member-001/usd --amount 100 --currency USD \\\n" +
			"    --counter-from eur --counter-to eur --counter-amount 92 --counter-currency EUR > offer.json\n" +
			"  lindqvist exchange accept --devnet devnet --member member-001 offer.json > acceptance.json\n" +
			"  lindqvist exchange submit --devnet devnet offer.json acceptance.json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	environment := newEnvironment(command)
	command.AddCommand(newOfferCommand(environment), newAcceptCommand(environment), newSubmitExchangeCommand(environment), newListOffersCommand(environment))
	return command
}

func newOfferCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{Use: "offer", Short: "Print the terms of an exchange as JSON, which commits to nothing", Args: cobra.NoArgs}
	var offer client.ExchangeOffer
	flags, leg := command.Flags(), &offer.CounterLeg
	destination := addAccountFlags(command, &offer.DebitAccount)
	addMoneyFlags(command, &offer.Amount, &offer.Currency, &offer.Memo)
	flags.StringVar(&leg.DebitAccount, "counter-from", "", "`ACCOUNT` of the other member to debit")
	flags.StringVar(&leg.CreditAccount, "counter-to", "", "`ACCOUNT` of the node's member to credit")
	flags.StringVar(&leg.Amount, "counter-amount", "", "decimal `AMOUNT` that the other member pays")
	flags.StringVar(&leg.Currency, "counter-currency", "", "ISO 4217 `CODE` of --counter-amount")
	flags.StringVar(&offer.ID, "id", "", "`UUID` of the exchange (default: random)")
	expiresAt := flags.String("expires-at", "", "RFC 3339 `TIME` until which the accepted exchange can execute (default: the ledger's default lifetime)")
	usage.RequireFlags(command, "from", "to", "amount", "currency", "counter-from", "counter-to", "counter-amount", "counter-currency")
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
		var destinationErr, expiryErr error
		offer.Creditor, offer.CreditAccount, destinationErr = parseDestination(*destination)
		offer.ExpiresAt, expiryErr = parseTimeFlag("expires-at", *expiresAt)
		network, err := apiClient.GetNetwork(command.Context())
		if err := errors.Join(destinationErr, expiryErr, err); err != nil {
			return err
		}
		creditor, err := paymentfile.NewMemberFinder(network.Members)("--to", offer.Creditor)
		if creditor == nil {
			return cmp.Or(err, fmt.Errorf("--to: %q is not a member", offer.Creditor))
		}
		if err := errors.Join(validateMoney(&network, "", offer.Amount, offer.Currency), validateMoney(&network, "counter-", leg.Amount, leg.Currency)); err != nil {
			return err
		}
		offer.Creditor = creditor.Name
		offer.Debtor, offer.ID = network.Member, cmp.Or(offer.ID, network.NewID())
		offer.ExpiresAt = cmp.Or(offer.ExpiresAt, network.Reference.Time.Add(time.Duration(network.DefaultLifetimeMs)*time.Millisecond))
		return printJSON(command.OutOrStdout(), &offer)
	})
	return command
}

// validateMoney checks the values of the flags amount and currency, whose names start with flagPrefix.
func validateMoney(network *client.Network, flagPrefix, amount, currencyCode string) error {
	index := slices.IndexFunc(network.Currencies, func(currency client.Currency) bool { return currency.Code == currencyCode })
	if index < 0 {
		return fmt.Errorf("--%scurrency: %q is not one of the ledger's currencies", flagPrefix, currencyCode)
	}
	minorUnits, err := protocol.ParseAmount(amount, network.Currencies[index].Exponent)
	if err != nil {
		return fmt.Errorf("--%samount: %w", flagPrefix, err)
	} else if minorUnits == 0 {
		return fmt.Errorf("--%samount: %q must be greater than zero", flagPrefix, amount)
	}
	return nil
}

func newAcceptCommand(environment *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "accept OFFER",
		Short: "Sign the counter leg of an offer, and print it as JSON",
		Long:  "Sign the counter leg of an offer, and print it as JSON. Read the offer first: with the output, the offering member can execute it until it expires.",
		Args:  usage.RequireArguments(1),
		RunE: environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			offer, err := readJSONFile[client.ExchangeOffer](arguments[0])
			if err != nil {
				return err
			}
			leg, err := apiClient.SignCounterLeg(command.Context(), offer)
			if err != nil {
				return err
			}
			command.PrintErrf("Agreed to pay %s %s to %s for %s %s, until %s\n", leg.Amount, leg.Currency, offer.Debtor, offer.Amount, offer.Currency, formatTime(offer.ExpiresAt))
			return printJSON(command.OutOrStdout(), &leg)
		}),
	}
}

func newSubmitExchangeCommand(environment *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "submit OFFER ACCEPTANCE",
		Short: "Execute an accepted offer and wait until it is final",
		Long:  "Execute an accepted offer and wait until it is final. Pass your own copy of the offer: all terms come from it, and only the signature from the acceptance.",
		Args:  usage.RequireArguments(2),
	}
	flags := addWaitFlags(command)
	command.RunE = environment.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
		offer, offerErr := readJSONFile[client.ExchangeOffer](arguments[0])
		acceptance, acceptanceErr := readJSONFile[client.CounterLeg](arguments[1])
		if err := errors.Join(offerErr, acceptanceErr); err != nil {
			return err
		}
		flags.id, offer.CounterLeg.Key, offer.CounterLeg.Signature = offer.ID, acceptance.Key, acceptance.Signature
		return environment.submitOperation(command, flags, func(ctx context.Context, _ string, _ time.Time, options client.Options) (client.Operation, error) {
			return apiClient.SubmitExchange(ctx, offer.ExchangeRequest, options)
		})
	})
	return command
}

func newListOffersCommand(environment *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the offers that this node has accepted, latest expiry first",
		Args:  cobra.NoArgs,
		RunE: environment.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			var accepted client.OfferPage
			for hasMore := true; hasMore; hasMore = accepted.NextCursor != "" {
				page, err := apiClient.ReadAcceptedOffers(command.Context(), accepted.NextCursor)
				if err != nil {
					return err
				}
				accepted.Offers, accepted.NextCursor = append(accepted.Offers, page.Offers...), page.NextCursor
				accepted.IncompleteReason = cmp.Or(accepted.IncompleteReason, page.IncompleteReason)
			}
			if accepted.IncompleteReason != "" {
				fmt.Fprintln(command.ErrOrStderr(), "The list is incomplete:", accepted.IncompleteReason)
			}
			if environment.isJSON {
				return printJSON(command.OutOrStdout(), &accepted)
			}
			rows := [][]string{{"EXPIRES", "DEBTOR", "ID", "RECEIVE", "PAY"}}
			for _, offer := range accepted.Offers {
				rows = append(rows, []string{formatTime(offer.ExpiresAt), offer.Debtor, offer.ID, offer.Amount + " " + offer.Currency, offer.CounterLeg.Amount + " " + offer.CounterLeg.Currency})
			}
			return printTable(command.OutOrStdout(), rows)
		}),
	}
}

func parseDestination(destination string) (member, account string, _ error) {
	member, account, isQualified := strings.Cut(destination, "/")
	if !isQualified {
		return "", "", fmt.Errorf("--to %q is not of the form MEMBER/ACCOUNT", destination)
	}
	return member, account, nil
}

// readJSONFile refuses unknown and repeated fields, which a reader of the file could take for terms.
func readJSONFile[T any](path string) (value T, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &value, json.RejectUnknownMembers(true)); err != nil {
		return value, fmt.Errorf("decode %s: %w", path, err)
	}
	return value, nil
}
