package clientcommands_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/tools/cli/clientcommands"
)

const (
	messageTransactionCount = 2000
	// callInterval exceeds the node's minimum interval between fsyncs, which would otherwise be the result.
	callInterval = 20 * time.Millisecond
)

// timedCall is one use of a feature, in the form of each interface.
type timedCall struct {
	endpoint    client.Endpoint
	path        string
	body        []byte // Nil for a GET.
	commandLine string
	callClient  func(*client.Client) (any, error)
}

// timedFeature prepares each call with new or random inputs.
type timedFeature struct {
	name        string
	prepareCall func() timedCall
}

// BenchmarkRemittances reports the median time of each feature through HTTP, the Go client and the command. A single
// operation is timed until the node has stored it, and a list until all of it is final.
func BenchmarkRemittances(b *testing.B) {
	l, clients := openBenchmarkLedger(b), map[client.Endpoint]*client.Client{}
	for _, feature := range slices.Concat(l.listReads(), l.listListings(), l.listOperations(), l.listMessages(), l.listTokenFeatures()) {
		measureInterface := func(name string, send func(timedCall) (any, error)) {
			b.Run(feature.name+"/"+name, func(b *testing.B) {
				var durations []time.Duration
				for b.Loop() {
					call := feature.prepareCall()
					b.Setenv("LINDQVIST_API_URL", call.endpoint.URL)
					b.Setenv("LINDQVIST_API_TOKEN", call.endpoint.Token)
					if clients[call.endpoint] == nil {
						clients[call.endpoint] = connectTo(call.endpoint)
					}
					time.Sleep(callInterval)
					startTime := time.Now()
					if _, err := send(call); err != nil {
						b.Fatal(err)
					}
					durations = append(durations, time.Since(startTime))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
			})
		}
		measureInterface("http", timedCall.sendRequest)
		measureInterface("client", func(call timedCall) (any, error) { return call.callClient(clients[call.endpoint]) })
		measureInterface("command", timedCall.executeCommand)
	}
}

func (c timedCall) sendRequest() (any, error) {
	method := http.MethodGet
	if c.body != nil {
		method = http.MethodPost
	}
	request := requireValue(http.NewRequest(method, c.endpoint.URL+c.path, bytes.NewReader(c.body)))
	request.Header.Set("Authorization", "Bearer "+c.endpoint.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusBadRequest || bytes.Contains(body, []byte("RJCT")) || bytes.Contains(body, []byte(`"error"`)) {
		err = fmt.Errorf("status %d: %.2000s", response.StatusCode, body)
	}
	return body, err
}

func (c timedCall) executeCommand() (any, error) {
	root := &cobra.Command{}
	root.AddCommand(clientcommands.NewCommands()...)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(strings.Fields(c.commandLine))
	return root.ExecuteC()
}

func (l *benchmarkLedger) writeInput(data []byte) string {
	path := filepath.Join(l.b.TempDir(), "input")
	return requireValue(path, os.WriteFile(path, data, 0o600))
}

func encodeRequest(request any) []byte { return requireValue(json.Marshal(request)) }

func (l *benchmarkLedger) pickFilledTransfer() client.Operation {
	return requireValue(l.debtor.GetTransfer(l.b.Context(), "member-000", formatFilledID(pickFilledNumber()), client.Options{}))
}

func (l *benchmarkLedger) listReads() []timedFeature {
	ctx := l.b.Context()
	return []timedFeature{
		{"pacs.008-out", func() timedCall {
			id := formatFilledID(pickFilledNumber())
			return timedCall{l.endpoints[1], "/v1/transfers/LAAASEL0/" + id + "?format=pacs.008", nil, "transfer show --format pacs.008 LAAASEL0/" + id,
				func(c *client.Client) (any, error) { return c.GetTransferMessage(ctx, "LAAASEL0", id) }}
		}},
		{"search", func() timedCall {
			query := client.SearchQuery{Reference: fmt.Sprint("E2E-", pickFilledNumber())}
			return timedCall{l.endpoints[1], "/v1/transfers/search?reference=" + query.Reference, nil, "transfer find " + query.Reference,
				func(c *client.Client) (any, error) { return c.SearchTransfers(ctx, query) }}
		}},
		{"camt.053-2000", func() timedCall {
			query := client.StatementQuery{Member: "member-000", Account: "usd", From: requireValue(l.debtor.GetStatus(ctx)).Checkpoint.Time.Add(time.Millisecond)}
			transfers := make([]client.TransferRequest, messageTransactionCount)
			for index := range transfers {
				transfers[index] = newCentTransfer(uuid.NewString())
				transfers[index].Payment = newPartyData(-index - 1)
			}
			requireValue(l.debtor.SubmitTransfers(ctx, transfers, untilReserved))
			from := query.From.Format(time.RFC3339Nano)
			return timedCall{l.endpoints[0], "/v1/accounts/member-000/usd/statement?format=camt.053&from=" + from, nil, "statement usd --format camt.053 --from " + from,
				func(c *client.Client) (any, error) { return nil, c.WriteStatementMessage(ctx, io.Discard, query) }}
		}},
	}
}

// listListings reads pages of 20 rows at random cursors.
func (l *benchmarkLedger) listListings() []timedFeature {
	ctx := l.b.Context()
	newCall := func(path, commandLine, cursor string, callClient func(*client.Client, client.PageQuery) (any, error)) timedCall {
		return timedCall{l.endpoints[0], path + "limit=20&cursor=" + cursor, nil, commandLine + " --limit 20 --cursor=" + cursor,
			func(c *client.Client) (any, error) { return callClient(c, client.PageQuery{Cursor: cursor, Limit: 20}) }}
	}
	newTransferListing := func(name, status, counterparty string) timedFeature {
		return timedFeature{name, func() timedCall {
			return newCall("/v1/transfers?status="+status+"&counterparty="+counterparty+"&", "transfer list --status "+status+" --counterparty "+counterparty,
				fmt.Sprint(*l.pickFilledTransfer().Position+20*rareInterval), func(c *client.Client, page client.PageQuery) (any, error) {
					return c.ListTransfers(ctx, client.TransferQuery{PageQuery: page, Status: client.Status(status), Counterparty: counterparty})
				})
		}}
	}
	return []timedFeature{
		{"accounts", func() timedCall {
			return newCall("/v1/accounts?", "account list", "0"+uuid.NewString()[:7], func(c *client.Client, page client.PageQuery) (any, error) { return c.ListAccounts(ctx, page) })
		}},
		{"positions", func() timedCall {
			from := l.pickFilledTransfer().Time
			return newCall("/v1/positions?from="+from.Format(time.RFC3339Nano)+"&", "position --from "+from.Format(time.RFC3339Nano), "0"+uuid.NewString()[:7],
				func(c *client.Client, page client.PageQuery) (any, error) { return c.ListPositions(ctx, from, page) })
		}},
		newTransferListing("transfers", "final", "member-001"),
		newTransferListing("rare-status", "rejected", "member-001"),
		newTransferListing("rare-counterparty", "final", "member-002"),
		{"reserved", func() timedCall {
			return newCall("/v1/transfers?status=reserved&", "transfer list --status reserved", "0"+l.takeReservedID()[1:], func(c *client.Client, page client.PageQuery) (any, error) {
				return c.ListTransfers(ctx, client.TransferQuery{PageQuery: page, Status: client.StatusReserved})
			})
		}},
	}
}

func (l *benchmarkLedger) newTransferCall(endpoint client.Endpoint, transfer client.TransferRequest, flags string) timedCall {
	return timedCall{endpoint, "/v1/transfers", encodeRequest(transfer),
		"transfer --no-wait --from usd --to member-001/usd --currency USD --id " + transfer.ID + " --amount " + transfer.Amount + flags,
		func(c *client.Client) (any, error) {
			return c.SubmitTransfer(l.b.Context(), transfer, client.Options{})
		}}
}

func (l *benchmarkLedger) listOperations() []timedFeature {
	ctx, noWait := l.b.Context(), client.Options{}
	return []timedFeature{
		{"plain-transfer", func() timedCall { return l.newTransferCall(l.endpoints[0], newCentTransfer(uuid.NewString()), "") }},
		{"party-data", func() timedCall {
			transfer := newCentTransfer(uuid.NewString())
			transfer.Payment = newPartyData(-pickFilledNumber() - 1)
			return l.newTransferCall(l.endpoints[0], transfer, " --payment "+l.writeInput(encodeRequest(transfer.Payment)))
		}},
		{"acceptance", func() timedCall {
			request := client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: l.takeReservedID()}
			return timedCall{l.endpoints[1], "/v1/acceptances", encodeRequest(request), "transfer accept --no-wait member-000/" + request.OriginalID,
				func(c *client.Client) (any, error) { return c.AcceptTransfer(ctx, request, noWait) }}
		}},
		{"refusal", func() timedCall {
			request := client.RefusalRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: l.takeReservedID(), Reason: "AC04"}
			return timedCall{l.endpoints[1], "/v1/refusals", encodeRequest(request), "transfer refuse --no-wait --reason AC04 member-000/" + request.OriginalID,
				func(c *client.Client) (any, error) { return c.RefuseTransfer(ctx, request, noWait) }}
		}},
		{"return", func() timedCall {
			request := client.ReturnRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: formatFilledID(pickFilledNumber()), Amount: "0.01", Reason: "AM09"}
			return timedCall{l.endpoints[1], "/v1/returns", encodeRequest(request), "transfer return --id " + request.ID + " --no-wait --amount 0.01 --reason AM09 member-000/" + request.OriginalID,
				func(c *client.Client) (any, error) { return c.ReturnTransfer(ctx, request, noWait) }}
		}},
		{"recall", func() timedCall {
			request := client.RecallRequest{ID: uuid.NewString(), OriginalID: formatFilledID(pickFilledNumber()), Reason: "DUPL"}
			return timedCall{l.endpoints[0], "/v1/recalls", encodeRequest(request), "transfer recall --no-wait --reason DUPL " + request.OriginalID,
				func(c *client.Client) (any, error) { return c.RecallTransfer(ctx, request, noWait) }}
		}},
		{"acceptances-2000", func() timedCall {
			var bulk client.BulkAcceptanceRequest
			var arguments []string
			for range messageTransactionCount {
				request := client.AcceptanceRequest{ID: uuid.NewString(), OriginalDebtor: "member-000", OriginalID: l.takeReservedID()}
				bulk.Acceptances, arguments = append(bulk.Acceptances, request), append(arguments, "member-000/"+request.OriginalID)
			}
			return timedCall{l.endpoints[1], "/v1/acceptances/bulk?wait=final", encodeRequest(bulk), "transfer accept " + strings.Join(arguments, " "),
				func(c *client.Client) (any, error) {
					return c.AcceptTransfers(ctx, bulk.Acceptances, client.Options{Wait: true})
				}}
		}},
	}
}

func (l *benchmarkLedger) listMessages() []timedFeature {
	newFeature := func(name string, transactionCount int, formatMessage func(...string) string, formatTransaction func() string) timedFeature {
		return timedFeature{fmt.Sprint(name, "-", transactionCount), func() timedCall {
			transactions := make([]string, transactionCount)
			for index := range transactions {
				transactions[index] = formatTransaction()
			}
			message, options := []byte(formatMessage(transactions...)), client.Options{Wait: transactionCount > 1}
			query, flags := "", " --no-wait"
			if options.Wait {
				query, flags = "?wait=final", ""
			}
			endpoint := l.endpoints[0]
			if name == "pacs.004" {
				endpoint = l.endpoints[1]
			}
			return timedCall{endpoint, "/v1/iso20022" + query, message, "transfer --file " + l.writeInput(message) + flags,
				func(c *client.Client) (any, error) {
					return c.SubmitMessage(l.b.Context(), message, client.MessageOptions{}, options)
				}}
		}}
	}
	formatTransfer := func() string {
		return strings.NewReplacer(apitest.FormatUETR(1), uuid.NewString(), "10.00", "0.01").Replace(apitest.FormatCreditTransfer(1))
	}
	formatReturn := func() string {
		number := pickFilledNumber()
		return strings.NewReplacer(apitest.FormatUETR(number), formatFilledID(number), ">10<", ">0.50<").Replace(apitest.FormatReturn(uuid.NewString()[:30], number, "0.01"))
	}
	return []timedFeature{
		newFeature("pacs.008", 1, apitest.FormatTransferMessage, formatTransfer),
		newFeature("pacs.004", 1, apitest.FormatReturnMessage, formatReturn),
		newFeature("camt.056", 1, func(messages ...string) string { return messages[0] }, func() string {
			return strings.Replace(apitest.FormatRecallMessage(pickFilledNumber()), ">C1<", ">"+uuid.NewString()[:30]+"<", 1)
		}),
		newFeature("pacs.008", messageTransactionCount, apitest.FormatTransferMessage, formatTransfer),
		newFeature("pacs.004", messageTransactionCount, apitest.FormatReturnMessage, formatReturn),
	}
}

func (l *benchmarkLedger) listTokenFeatures() []timedFeature {
	ctx := l.b.Context()
	newTokenRequest := func() client.TokenRequest {
		return client.TokenRequest{Name: "payer-" + uuid.NewString()[:8], Scopes: []client.Scope{client.ScopeRead, client.ScopeSubmit},
			Limits: []client.TokenLimit{{Currency: "USD", Daily: "5000", ApprovalThreshold: "1"}}}
	}
	limited := client.Endpoint{URL: l.endpoints[0].URL, Token: requireValue(l.debtor.CreateToken(ctx, newTokenRequest())).Secret}
	requestApproval := func() (client.TransferRequest, string) {
		transfer := newCentTransfer(uuid.NewString())
		transfer.Amount = "2"
		_, _ = connectTo(limited).SubmitTransfer(ctx, transfer, client.Options{}) // Only the expected refusal adds an approval.
		approvals := requireValue(l.debtor.ListApprovals(ctx))
		return transfer, approvals[slices.IndexFunc(approvals, func(approval client.Approval) bool { return approval.Operation.ID == transfer.ID })].ID
	}
	return []timedFeature{
		{"token", func() timedCall {
			request := newTokenRequest()
			return timedCall{l.endpoints[0], "/v1/tokens", encodeRequest(request), "token create --scopes read,submit --daily USD=5000 --approval-threshold USD=1 " + request.Name,
				func(c *client.Client) (any, error) { return c.CreateToken(ctx, request) }}
		}},
		{"limited-transfer", func() timedCall { return l.newTransferCall(limited, newCentTransfer(uuid.NewString()), "") }},
		{"approval", func() timedCall {
			_, id := requestApproval()
			return timedCall{l.endpoints[0], "/v1/approvals/" + id, []byte(`{"status":"approved"}`), "token approve " + id,
				func(c *client.Client) (any, error) { return c.DecideApproval(ctx, id, client.ApprovalApproved) }}
		}},
		{"approved-transfer", func() timedCall {
			transfer, id := requestApproval()
			requireValue(l.debtor.DecideApproval(ctx, id, client.ApprovalApproved))
			return l.newTransferCall(limited, transfer, "")
		}},
	}
}
