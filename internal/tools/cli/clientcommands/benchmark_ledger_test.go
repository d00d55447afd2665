package clientcommands_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

var (
	devnetFlag     = flag.String("devnet", "", "the directory of the running devnet that BenchmarkRemittances fills and measures")
	entryCountFlag = flag.Int("entries", 20_000, "the transfers of member-000 in that devnet")
)

const (
	fillBulkCount = 10_000
	// One transfer in rareInterval is rejected, and one goes to member-002.
	rareInterval = 1000
	// One transfer in partyDataInterval has party data, and one in accountInterval comes with a new account.
	partyDataInterval, accountInterval = 8, 500
)

var untilReserved = client.Options{Wait: true, SkipDecisions: true, OmitMemos: true}

// benchmarkLedger is a devnet in which member-000 pays member-001, whose account eur requires acceptance.
type benchmarkLedger struct {
	b         *testing.B
	endpoints []client.Endpoint
	debtor    *client.Client
	// reservedIDs holds transfers that await a decision.
	reservedIDs []string
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connectTo(endpoint client.Endpoint) *client.Client {
	return requireValue(client.New(client.Config{Node: endpoint, MaxAttemptCount: 100}))
}

func openBenchmarkLedger(b *testing.B) *benchmarkLedger {
	if *devnetFlag == "" {
		b.Skip("-devnet is not set; see journal/measurements/remittance-timings.md")
	}
	var manifest devnet.Manifest
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile(filepath.Join(*devnetFlag, "devnet.json"))), &manifest))
	l := &benchmarkLedger{b: b}
	for _, node := range manifest.Nodes {
		l.endpoints = append(l.endpoints, client.Endpoint{URL: node.APIURL, Token: node.APIToken})
	}
	l.debtor = connectTo(l.endpoints[0])
	policy := client.AccountPolicyRequest{ID: uuid.NewString(), Account: "eur", Incoming: client.IncomingRequireAcceptance, TimeoutSeconds: new(int64(60))}
	requireValue(connectTo(l.endpoints[1]).SetAccountPolicy(b.Context(), policy, untilReserved))
	var group errgroup.Group
	group.SetLimit(4)
	for first := 0; first < *entryCountFlag; first += fillBulkCount {
		group.Go(func() error { return l.fillRange(first, min(first+fillBulkCount, *entryCountFlag)) })
	}
	requireValue(0, group.Wait())
	return l
}

// formatFilledID returns a UETR, which must have version 4.
func formatFilledID(number int) string {
	id := uuid.NewSHA1(uuid.Nil, []byte(strconv.Itoa(number)))
	id[6] = 0x40
	return id.String()
}

func newPartyData(number int) *client.PaymentDetails {
	return &client.PaymentDetails{
		EndToEndID: fmt.Sprint("E2E-", number), Debtor: client.Party{Name: fmt.Sprint("Bo Åkesson ", number)}, Creditor: client.Party{Name: "Ada Berg"},
		CreditorAccount: &client.CustomerAccount{Number: strconv.Itoa(number)},
	}
}

func newCentTransfer(id string) client.TransferRequest {
	return client.TransferRequest{ID: id, DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "0.01", Currency: "USD"}
}

// fillRange skips a range that an earlier run has sent.
func (l *benchmarkLedger) fillRange(first, end int) error {
	ctx := l.b.Context()
	if _, err := l.debtor.GetTransfer(ctx, "member-000", formatFilledID(end-1), client.Options{}); !client.IsAbsent(err) {
		return err
	}
	var transfers []client.TransferRequest
	for number := first; number < end; number++ {
		transfer := newCentTransfer(formatFilledID(number))
		switch {
		case number%partyDataInterval == 0:
			transfer.Payment, transfer.Amount = newPartyData(number), "0.50"
		case number%rareInterval == 1:
			transfer.CreditAccount = "unknown"
		case number%rareInterval == 2:
			transfer.Creditor = "member-002"
		case number%accountInterval == 3:
			requireValue(l.debtor.OpenAccount(ctx, client.OpenAccountRequest{ID: uuid.NewString(), Account: transfer.ID[:13], Currency: "USD"}, client.Options{}))
		}
		transfers = append(transfers, transfer)
	}
	_, err := l.debtor.SubmitTransfers(ctx, transfers, untilReserved)
	return err
}

// pickFilledNumber returns the number of a random transfer with party data.
func pickFilledNumber() int { return rand.IntN(*entryCountFlag/partyDataInterval) * partyDataInterval }

// takeReservedID returns a transfer that no earlier call has returned.
func (l *benchmarkLedger) takeReservedID() string {
	if len(l.reservedIDs) == 0 {
		transfers := make([]client.TransferRequest, messageTransactionCount)
		for index := range transfers {
			transfers[index] = client.TransferRequest{
				ID: uuid.NewString(), DebitAccount: "eur", Creditor: "member-001", CreditAccount: "eur", Amount: "0.01", Currency: "EUR", Payment: newPartyData(-index - 1),
			}
			l.reservedIDs = append(l.reservedIDs, transfers[index].ID)
		}
		for _, result := range requireValue(l.debtor.SubmitTransfers(l.b.Context(), transfers, untilReserved)) {
			if result.Status != client.StatusReserved {
				panic(fmt.Sprintf("transfer %+v, expected the status reserved", result.Operation))
			}
		}
		// The creditor's node has every reservation once a later operation of its own is final.
		requireValue(connectTo(l.endpoints[1]).SubmitTransfer(l.b.Context(), newCentTransfer(uuid.NewString()), untilReserved))
	}
	id := l.reservedIDs[0]
	l.reservedIDs = l.reservedIDs[1:]
	return id
}
