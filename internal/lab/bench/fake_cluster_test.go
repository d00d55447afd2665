package bench

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/lab/history"
	"github.com/lindqvist-cooperative/ledger/internal/lab/workload"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
)

// defects are the ways in which a fakeCluster departs from a healthy one.
type defects struct {
	losesAcknowledged, resetsConnections, refusesSome, createsMoney, reportsWrongRoot, prunesRepeats, prunesEvents bool
}

// fakeCluster serves the API of every member from one ledger that is final at once.
type fakeCluster struct {
	defects
	accounts workload.Accounts

	mutex        sync.Mutex
	entries      []client.Entry
	entriesByID  map[string]client.Entry
	tree         history.MerkleTree
	changes      map[[2]string]uint64 // By member and account, modulo 2^64.
	requestCount int
}

func startFakeCluster(t *testing.T, accounts workload.Accounts, defects defects) (nodes []devnet.Node) {
	c := &fakeCluster{defects: defects, accounts: accounts, entriesByID: map[string]client.Entry{}, changes: map[[2]string]uint64{}}
	for member := range accounts.MemberCount {
		server := httptest.NewUnstartedServer(c.newHandler(devnet.GetMemberName(member)))
		server.Config.Protocols = &http.Protocols{}
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		nodes = append(nodes, devnet.Node{APIURL: server.URL, Region: devnet.Regions[member]})
	}
	return nodes
}

func (c *fakeCluster) newHandler(member string) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, respond func(*http.Request) any) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			response := respond(request)
			if result, isResult := response.(client.Result); isResult && result.Error != nil {
				writer.WriteHeader(result.Error.Status)
				response = result.Error
			}
			_ = json.MarshalWrite(writer, response)
		})
	}
	handle("POST /v1/transfers", func(request *http.Request) any {
		var transfer client.TransferRequest
		_ = json.UnmarshalRead(request.Body, &transfer)
		return c.submitTransfer(member, transfer, request.URL.Query().Has("wait"))
	})
	handle("POST /v1/transfers/bulk", func(request *http.Request) any {
		bulk, response := client.BulkRequest{}, client.Results{}
		_ = json.UnmarshalRead(request.Body, &bulk)
		for _, transfer := range bulk.Transfers {
			response.Results = append(response.Results, c.submitTransfer(member, transfer, request.URL.Query().Has("wait")))
		}
		return response
	})
	handle("GET /v1/transfers/{debtor}/{id}", func(*http.Request) any { return newFailure(http.StatusNotFound, client.CodeNotFound) })
	handle("GET /v1/status", func(*http.Request) any {
		status := client.StatusReport{NodeStatus: client.NodeStatus{State: client.NodeReady}, Checkpoint: c.getCheckpoint()}
		if c.reportsWrongRoot && member == "member-002" {
			status.Checkpoint.LogRoot = protocol.Hash{}.String()
		}
		return status
	})
	handle("GET /v1/ledger", func(request *http.Request) any {
		from, _ := strconv.Atoi(request.FormValue("from"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		return client.LedgerPage{Entries: c.entries[from:min(from+limit, len(c.entries))]}
	})
	handle("GET /v1/accounts/{member}/{account}", func(request *http.Request) any {
		return client.Account{Balance: workload.FormatAmount(c.getBalance(request.PathValue("member"), request.PathValue("account"))), Checkpoint: c.getCheckpoint()}
	})
	mux.HandleFunc("GET /v1/events", func(writer http.ResponseWriter, request *http.Request) { c.streamEvents(writer, request, member) })
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "# TYPE %[1]s gauge\n%[1]s %d\n", metricResidentBytes, 100*mebibyte)
	})
	return mux
}

func newFailure(status int, code string) client.Result {
	return client.Result{Error: &client.Problem{Type: client.ProblemTypePrefix + code, Status: status, Code: code, IsRetryable: code == client.CodeOverloaded}}
}

func (c *fakeCluster) getCheckpoint() client.Checkpoint {
	return client.Checkpoint{LedgerSize: uint64(len(c.entries)), LogRoot: protocol.Hash(c.tree.ComputeRoot()).String(), Time: time.Now()}
}

func (c *fakeCluster) getBalance(memberName, accountName string) uint64 {
	member, _ := c.accounts.ParseMember(memberName)
	account, _ := c.accounts.ParseAccount(accountName)
	return c.accounts.GetOpeningBalance(member, account) + c.changes[[2]string{memberName, accountName}]
}

func (c *fakeCluster) submitTransfer(member string, transfer client.TransferRequest, shouldWait bool) client.Result {
	c.requestCount++
	entry, isRepeat := c.entriesByID[transfer.ID]
	operation := client.Operation{Type: "transfer", ID: transfer.ID, Debtor: member, DebitAccount: transfer.DebitAccount, Creditor: transfer.Creditor,
		CreditAccount: transfer.CreditAccount, Amount: transfer.Amount, Currency: transfer.Currency, Memo: transfer.Memo, Status: client.StatusPending}
	switch {
	case isRepeat && entry.Amount != transfer.Amount:
		return newFailure(http.StatusConflict, client.CodeIDConflict)
	case isRepeat && c.prunesRepeats:
		return client.Result{Error: &client.Problem{Type: client.ProblemTypePrefix + client.CodeHistoryPruned, Status: http.StatusGone, Code: client.CodeHistoryPruned, Position: entry.Position}}
	case isRepeat:
		return client.Result{Operation: &entry.Operation}
	case c.refusesSome && c.requestCount%10 == 0:
		return newFailure(http.StatusTooManyRequests, client.CodeOverloaded)
	case c.losesAcknowledged && !shouldWait:
		return client.Result{Operation: &operation}
	}
	if final := c.appendEntry(operation); shouldWait {
		operation = final
	}
	if c.resetsConnections && c.requestCount%10 == 0 {
		panic(http.ErrAbortHandler)
	}
	return client.Result{Operation: &operation}
}

func (c *fakeCluster) appendEntry(operation client.Operation) client.Operation {
	amount, _ := workload.ParseAmount(operation.Amount)
	debtor, _ := c.accounts.ParseMember(operation.Debtor)
	creditor, _ := c.accounts.ParseMember(operation.Creditor)
	operation.Position, operation.ExpiresAt = new(uint64(len(c.entries))), time.Now()
	outcome := history.OutcomeApplied
	if operation.Status = client.StatusFinal; c.getBalance(operation.Debtor, operation.DebitAccount) < amount {
		operation.Status, operation.Reason, outcome = client.StatusRejected, "AM04", history.OutcomeInsufficientFunds
	} else {
		c.changes[[2]string{operation.Debtor, operation.DebitAccount}] -= amount
		if c.changes[[2]string{operation.Creditor, operation.CreditAccount}] += amount; c.createsMoney {
			c.changes[[2]string{operation.Creditor, operation.CreditAccount}]++
		}
	}
	encoded := (&protocol.Operation{
		Kind: protocol.KindTransfer, Member: protocol.MemberIndex(debtor), Creditor: protocol.MemberIndex(creditor), ID: uuid.MustParse(operation.ID),
		ExpiresAtMs: operation.ExpiresAt.UnixMilli(), Amount: amount, Currency: protocol.CurrencyCode([]byte(operation.Currency)),
		DebitAccount: []byte(operation.DebitAccount), CreditAccount: []byte(operation.CreditAccount), Memo: []byte(operation.Memo),
	}).AppendTo(nil)
	hash := sha256.Sum256(encoded)
	entry := client.Entry{Operation: operation, Outcome: uint8(outcome), OperationHash: hex.EncodeToString(hash[:]), Encoded: encoded}
	c.entries, c.entriesByID[operation.ID] = append(c.entries, entry), entry
	c.tree.AppendEntry(hash, outcome, 0)
	return operation
}

// streamEvents ends after each run of entries, so that the benchmark must resume from its cursor.
func (c *fakeCluster) streamEvents(writer http.ResponseWriter, request *http.Request, member string) {
	position, _ := strconv.Atoi(request.FormValue("cursor"))
	c.mutex.Lock()
	entries := c.entries[min(position, len(c.entries)):]
	c.mutex.Unlock()
	if c.prunesEvents && member == "member-002" && position == 0 {
		writer.WriteHeader(http.StatusGone)
		_ = json.MarshalWrite(writer, client.Problem{Type: client.ProblemTypePrefix + client.CodeHistoryPruned, Status: http.StatusGone, Code: client.CodeHistoryPruned, AvailableFrom: &client.HistoryStart{Position: 1 << 20}})
		return
	}
	for _, entry := range entries {
		if position++; entry.Debtor == member || entry.Creditor == member {
			data, _ := json.Marshal(client.Event{Cursor: strconv.Itoa(position), Operation: entry.Operation})
			fmt.Fprintf(writer, "id: %d\ndata: %s\n\n", position, data)
		}
	}
}
