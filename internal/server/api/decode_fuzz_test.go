package api

import (
	"errors"
	"net/http/httptest"
	"testing"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/memberevent"
)

func FuzzBadBodyIsTheClientsError(f *testing.F) {
	const item = `{"id":"8a562c67-ca16-48ba-b074-65581be6f011","amount":"1.50","memo":"a","expires_at":"2030-01-31T12:00:00Z"}`
	f.Add(item)
	f.Add(`{"transfers":[` + item + `,{"amount":1}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		requireClientError := func(err error) {
			if problem, _ := errors.AsType[*client.Problem](err); err != nil && (problem == nil || problem.Status/100 != 4) {
				t.Fatalf("expected a problem with a 4xx status, actual %v", err)
			}
		}
		requireClientError(decodeObject([]byte(body), new(client.ExchangeRequest)))
		request := newMeteredRequest(newBudget(nil, 1), "application/json", body)
		err := decodeBulk(httptest.NewRecorder(), request, "transfers", func(_ *client.TransferRequest, err error) { requireClientError(err) })
		requireClientError(err)
	})
}

func FuzzEventCursorRoundTrips(f *testing.F) {
	f.Add("12-7")
	f.Fuzz(func(t *testing.T, text string) {
		expected, isValid := memberevent.ParseCursor(text)
		expected.LedgerID = "0123abcd"
		if actual, _ := memberevent.ParseCursor(expected.String()); isValid && actual != expected {
			t.Fatalf("cursor: expected %v, actual %v", expected, actual)
		}
	})
}
