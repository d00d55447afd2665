package api

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/ledger"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/storage/statestore"
)

// positionCursorSeparator lies between the last account of a page of positions and its default day. It sorts before
// every character of a name, so the whole cursor sorts between that account and the next.
const positionCursorSeparator = ","

func (s *queryService) listListingRoutes() []route {
	newRoute := func(id, path, summary string, handle handlerFunc, response any, parameters ...queryParameter) route {
		parameters = append(parameters, queryParameter{"cursor", huma.TypeString, "The next_cursor of the previous page."}, limitParameter)
		return route{id: id, method: http.MethodGet, path: path, summary: summary, handle: handle, class: classHistory, response: response, parameters: parameters}
	}
	return []route{
		newRoute("listAccounts", "/v1/accounts", "List the member's accounts", s.listAccounts, client.AccountPage{}),
		newRoute("listPositions", "/v1/positions", "List the intraday position of each of the member's accounts", s.listPositions, client.PositionPage{},
			queryParameter{"from", huma.TypeString, "The ledger time at which the day starts, in RFC 3339. By default the last midnight in UTC."}),
		newRoute("listTransfers", "/v1/transfers", "List the member's transfers", s.listTransfers, client.TransferPage{},
			queryParameter{"status", huma.TypeString, "final, rejected, reserved, pending (with tentative) or expired. By default every transfer with a final position."},
			queryParameter{"type", huma.TypeString, "transfer, which is the default, exchange, return, recall or recall_refusal. With the status pending, any type that the payment key signs."},
			queryParameter{"id", huma.TypeString, "Only the transfers with this ID, from any debtor and with any status."},
			queryParameter{"direction", huma.TypeString, "outgoing or incoming."},
			queryParameter{"counterparty", huma.TypeString, "The name of the other member."}, omitMemosParameter),
	}
}

// writePage responds with the result of buildPage, which has up to limit rows, within the budget of history reads.
func (s *queryService) writePage(writer http.ResponseWriter, request *http.Request, limit int, buildPage func(isCurrent bool) (any, error)) error {
	isCurrent, err := s.checkSynced()
	if err != nil {
		return err
	}
	var document bytes.Buffer
	memory := s.newReservation(request)
	defer memory.setSize(0)
	err = s.historyWorkers.RunStep(request.Context(), func() error {
		if err := memory.growToSize(int64(limit)*protocol.MaxMemoBytes, historyMemoryLimitBytes); err != nil {
			return err
		}
		page, err := buildPage(isCurrent)
		if err != nil {
			return err
		}
		return json.MarshalEncode(jsontext.NewEncoder(&document), page)
	})
	if err == nil {
		memory.setSize(int64(document.Cap()))
		writeBody(writer, http.StatusOK, jsonContentType, document.Bytes())
	}
	return err
}

// findTentativeBalance returns the balance of final after chain, which extends its head.
func findTentativeBalance(chain []*ledger.Diff, final ledger.AccountChange) uint64 {
	for _, diff := range slices.Backward(chain) {
		if changed, isChanged := diff.FindAccount(final.Member, final.Name); isChanged {
			return changed.Balance
		}
	}
	return final.Balance
}

// readAccountPage also returns the accounts of the page in minor units, and their head.
func (s *queryService) readAccountPage(cursor string, limit int, isCurrent bool) (client.AccountPage, []ledger.AccountChange, statestore.Head, error) {
	chain := s.Node.GetTentativeChain()
	accounts, head, err := s.Store.ListAccounts(cursor, limit+1)
	if err != nil {
		return client.AccountPage{}, nil, head, err
	}
	chain, page := trimTentativeChain(chain, head), client.AccountPage{Checkpoint: s.describeCheckpoint(head, isCurrent)}
	if len(accounts) > limit {
		accounts, page.NextCursor = accounts[:limit], string(accounts[limit].Name)
	}
	for _, account := range accounts {
		page.Accounts = append(page.Accounts, client.AccountBalance{
			Account: string(account.Name), Currency: account.Currency.String(), Balance: s.formatMoney(account.Balance, account.Currency),
			TentativeBalance: s.formatMoney(findTentativeBalance(chain, account), account.Currency),
			ReservedAmount:   s.formatMoney(head.Records.GetReservedAmount(s.Self, account.Name), account.Currency),
		})
	}
	return page, accounts, head, nil
}

func (s *queryService) listAccounts(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	limit := query.parsePageSize()
	if query.err != nil {
		return query.err
	}
	return s.writePage(writer, request, limit, func(isCurrent bool) (any, error) {
		page, _, _, err := s.readAccountPage(query.Get("cursor"), limit, isCurrent)
		return &page, err
	})
}

func (s *queryService) listPositions(writer http.ResponseWriter, request *http.Request) error {
	query := newQueryParser(request)
	limit, from := query.parsePageSize(), query.parseTime("from")
	_, dayText, hasDay := strings.Cut(query.Get("cursor"), positionCursorSeparator)
	day, err := time.Parse(time.DateOnly, dayText)
	if hasDay && err != nil {
		query.rejectParameter("cursor", "the next_cursor of the previous page")
	}
	if query.err != nil {
		return query.err
	}
	return s.writePage(writer, request, limit, func(isCurrent bool) (any, error) {
		balances, accounts, head, err := s.readAccountPage(query.Get("cursor"), limit, isCurrent)
		if err != nil {
			return nil, err
		}
		if query.Get("from") == "" {
			if from = day; !hasDay {
				from = balances.Checkpoint.Time.Truncate(24 * time.Hour)
			} else if from.After(balances.Checkpoint.Time) {
				return nil, describeOpenBalance("cursor", from, balances.Checkpoint)
			}
			if balances.NextCursor != "" {
				balances.NextCursor = string(accounts[len(accounts)-1].Name) + positionCursorSeparator + from.Format(time.DateOnly)
			}
		} else if from.After(balances.Checkpoint.Time) {
			return nil, describeOpenBalance("from", from, balances.Checkpoint)
		}
		openingBalances, err := s.Store.ReadOpeningBalances(accounts, head, s.getFirstSlotFrom(from))
		page := client.PositionPage{From: from.UTC(), NextCursor: balances.NextCursor, Checkpoint: balances.Checkpoint}
		for index, opening := range openingBalances {
			account := accounts[index]
			page.Positions = append(page.Positions, client.Position{
				AccountBalance: balances.Accounts[index], OpeningBalance: s.formatMoney(opening, account.Currency), NetChange: s.formatChange(opening, account.Account),
			})
		}
		return &page, err
	})
}

func (s *queryService) formatChange(openingBalance uint64, account ledger.Account) string {
	if account.Balance < openingBalance {
		return "-" + s.formatMoney(openingBalance-account.Balance, account.Currency)
	}
	return s.formatMoney(account.Balance-openingBalance, account.Currency)
}
