package promisecheck

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/tools/devnet"
	"github.com/lindqvist-cooperative/ledger/receipt"
)

// readStatus returns the zero value if the node does not respond.
func (r *recorder) readStatus(ctx context.Context, node int) (status client.StatusReport) {
	if source, err := r.sendRequest(ctx, node, "/v1/status", nil, &status); err == nil {
		r.recordCheckpoint(source, status.Checkpoint)
	}
	return status
}

// samplePages reads a node's newest entries, and some older ones.
func (r *recorder) samplePages(ctx context.Context, node int, random *rand.Rand) {
	const pageSize = 50
	size := int64(r.readStatus(ctx, node).Checkpoint.LedgerSize)
	for _, from := range []int64{max(0, size-pageSize), random.Int64N(size + 1)} {
		var page client.LedgerPage
		source, err := r.sendRequest(ctx, node, fmt.Sprintf("/v1/ledger?from=%d&limit=%d", from, pageSize), nil, &page)
		if err != nil {
			return
		}
		r.recordCheckpoint(source, page.Checkpoint)
		for index := range page.Entries {
			appendRecord(r, &r.reports, report{source, convertEntry(&page.Entries[index])})
		}
	}
}

func getAccountPath(target account) string {
	return "/v1/accounts/" + target.Value().member + "/" + target.Value().name
}

// readBalance returns 0 if the node gives none.
func (r *recorder) readBalance(ctx context.Context, node int, target account) int64 {
	var result client.Account
	source, err := r.sendRequest(ctx, node, getAccountPath(target), nil, &result)
	if err != nil {
		return 0
	}
	r.recordCheckpoint(source, result.Checkpoint)
	appendRecord(r, &r.balances, balanceReport{source, target, parseAmount(result.Balance), int64(result.Checkpoint.LedgerSize), parseAmount(cmp.Or(result.ReservedAmount, "0.00"))})
	return parseAmount(result.Balance)
}

// readStatement reads up to three consecutive pages from a position on.
func (r *recorder) readStatement(ctx context.Context, node int, target account, from int64) error {
	for range 3 {
		var page client.Statement
		source, err := r.sendRequest(ctx, node, fmt.Sprintf("%s/statement?limit=100&cursor=%d", getAccountPath(target), from), nil, &page)
		if err != nil {
			return err
		}
		item := statementReport{
			origin: source, account: target, fromPosition: from, ledgerSize: int64(page.Checkpoint.LedgerSize),
			openingBalance: parseAmount(page.OpeningBalance), closingBalance: parseAmount(page.ClosingBalance), isLastPage: page.NextCursor == "",
		}
		for _, line := range page.Entries {
			change := parseAmount(line.Amount)
			if line.Direction == client.DirectionDebit {
				change = -change
			}
			item.postings = append(item.postings, posting{int64(line.Position), change, parseAmount(line.Balance)})
		}
		r.recordCheckpoint(source, page.Checkpoint)
		appendRecord(r, &r.statements, item)
		if item.isLastPage {
			break
		}
		from, err = strconv.ParseInt(page.NextCursor, 10, 64)
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyReceipt verifies a node's receipt offline, and then its proof that the log has only grown since.
func (r *recorder) verifyReceipt(ctx context.Context, node int, transfer content) {
	var document []byte
	source, err := r.sendRequest(ctx, node, getTransferPath(transfer)+"/receipt", nil, &document)
	if err != nil {
		return
	}
	proven, err := receipt.Verify(r.genesis, document)
	if err == nil && proven.ID != transfer.id.String() {
		err = fmt.Errorf("the receipt for ID %s has ID %s", transfer.id, proven.ID)
	}
	if appendRecord(r, &r.proofs, proofReport{source, err}); err != nil {
		return
	}
	appendRecord(r, &r.reports, report{source, entry{state: convertOperation(&client.Operation{
		Type: proven.Type, ID: proven.ID, Debtor: proven.Debtor, DebitAccount: proven.DebitAccount, Creditor: proven.Creditor, CreditAccount: proven.CreditAccount,
		Amount: proven.Amount, Currency: proven.Currency, Memo: proven.Memo, Status: client.Status(proven.Status), Reason: proven.Reason, Position: &proven.Position,
		Details: client.Details(proven.Details), ExpiresAt: proven.ExpiresAt,
	})}})
	if devnet.Sleep(ctx, time.Second) != nil {
		return
	}
	later := r.readStatus(ctx, node).Checkpoint
	var proof client.ConsistencyProof
	path := fmt.Sprintf("/v1/ledger/consistency?old_size=%d&new_size=%d", proven.Checkpoint.LedgerSize, later.LedgerSize)
	if later.LedgerSize <= proven.Checkpoint.LedgerSize {
		return
	}
	if source, err = r.sendRequest(ctx, node, path, nil, &proof); err == nil {
		err = receipt.VerifyConsistency(proven.Checkpoint, receipt.Checkpoint{LedgerSize: later.LedgerSize, LogRoot: later.LogRoot}, proof.Hashes)
		appendRecord(r, &r.proofs, proofReport{source, err})
	}
}

// followEvents reads a member's events from its own node and from a random one in turn, always
// with the last ID that it received.
func (r *recorder) followEvents(ctx context.Context, member int, random *rand.Rand) {
	for cursor := ""; devnet.Sleep(ctx, 200*time.Millisecond) == nil; {
		cursor = r.readEvents(ctx, session{r, random, member}.pickOwnNode(), member, r.streams[member], cursor, 6*time.Second)
		cursor = r.readEvents(ctx, r.pickNode(random), member, r.streams[member], cursor, 2*time.Second)
	}
}

func (r *recorder) readEvents(ctx context.Context, node, member int, target *stream, cursor string, duration time.Duration) (lastCursor string) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	source := &origin{node: node, sentAt: time.Now()}
	response, err := r.openRequest(ctx, node, apiRequest{path: "/v1/events?include_tentative=true&member=" + devnet.GetMemberName(member), lastEventID: cursor})
	if err != nil {
		return cursor
	}
	defer response.Body.Close()
	fields := map[string]string{}
	for reader := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
		line, err := reader.ReadString('\n')
		if err != nil {
			break // An event without its empty line is discarded.
		}
		if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); line != "\n" {
			fields[name] = value
			continue
		}
		cursor = fields["id"]
		r.recordEvent(source, target, cursor, fields["data"])
		clear(fields)
	}
	return cursor
}

func (r *recorder) recordEvent(source *origin, target *stream, cursor, data string) {
	if data != "" {
		var decoded client.Event
		if err := json.Unmarshal([]byte(data), &decoded); err != nil {
			appendRecord(r, &r.problems, problemReport{origin: source, Problem: client.Problem{Detail: "an event is not JSON: " + err.Error()}})
			return
		}
		appendRecord(r, &target.events, event{source, decoded.Event, convertOperation(&decoded.Operation)})
	}
	position, _, _ := strings.Cut(cursor, "-")
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target.position, _ = strconv.ParseInt(position, 10, 64) // An invalid ID leaves the stream behind.
}
