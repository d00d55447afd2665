package clientcommands_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

func TestNoRowOvertakesThoseThatASuspensionRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ middleRowCount, maxRowCount int }{"two requests": {450, 1000}, "split request": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := connectLedger(t, apitest.NewLedgerFrom(t, 1, protocoltest.NewFixture(5, 5, 5)))
			ledger.StartFinalizingWithHeartbeat()
			enactChange := func(change *governance.Change) {
				for _, actionType := range []governance.ActionType{governance.ActionPropose, governance.ActionReady} {
					for member := range protocol.MemberIndex(4) {
						ledger.CommitOperations(governance.Action{Type: actionType, Change: change}.BuildOperation(member+1, uuid.New(), 0))
					}
				}
			}
			enactChange(&governance.Change{Suspend: []string{"member-000"}})
			reinstateMember := sync.OnceFunc(func() { enactChange(&governance.Change{Reinstate: []string{"member-000"}}) })
			startProxy(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/v1/transfers/bulk" {
					ledger.Nodes[0].Handler.ServeHTTP(writer, request)
				} else if strings.Count(readBody(request), `"id"`) > test.maxRowCount {
					writer.WriteHeader(http.StatusRequestEntityTooLarge)
				} else {
					ledger.Nodes[0].Handler.ServeHTTP(writer, request)
					reinstateMember()
				}
			})
			middleRows := strings.Repeat("usd,member-002,usd,1,USD,"+strings.Repeat("x", 2000)+"\n", test.middleRowCount)
			send := newFileCommand(t, addIDs(formatRows("600000")+middleRows+"usd,member-001,usd,600001,USD,\n"))
			require.Equal(t, "refused/DS0H", formatStatuses(runFile(t, send)[:1]))
			results := runFile(t, send)
			require.Equal(t, []any{client.StatusFinal, "AM04"}, []any{results[0].Status, results[len(results)-1].Reason})
		})
	}
}
