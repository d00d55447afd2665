package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// tombstoneScenario has a standing order that lacked funds, the tombstone for it, and its retry under the next ID.
type tombstoneScenario struct {
	*idScenario
	tombstone, retry protocol.Operation
}

func newTombstoneScenario(t *testing.T) *tombstoneScenario {
	s := &tombstoneScenario{idScenario: newIDScenario(t), tombstone: newScenarioTransfer(1, 1), retry: newScenarioTransfer(2, 1)}
	require.Equal(t, "202 pending", s.submitStandingOrder(newScenarioTransfer(1, uncoveredAmount)).summary)
	position := s.finalizeUntilLookup("200 rejected", s.tombstone, s.debtor).Position
	account := []byte("retried-as-" + s.retry.ID.String())
	s.tombstone.Creditor, s.tombstone.DebitAccount, s.tombstone.CreditAccount = debtorMember, account, account
	s.tombstone.SetPredecessor(protocol.NewPredecessor(*position))
	return s
}

func (s *tombstoneScenario) submitStandingOrder(transfer protocol.Operation) idResponse {
	request := convertToTransferRequest(transfer)
	request.Payment = newPaymentDetails()
	request.Payment.EndToEndID = "E2E-1"
	return s.sendRequest(s.debtor, "/v1/transfers", request)
}

// requirePaymentViews compares the listing of rejections between debtor and creditor, and the search by EndToEndId.
func (s *tombstoneScenario) requirePaymentViews(expected string, nodes ...*apitest.Node) {
	s.t.Helper()
	for _, node := range nodes {
		counterparty := map[*apitest.Node]string{s.debtor: s.creditor.Member, s.creditor: s.debtor.Member}[node]
		for _, limit := range []string{"&limit=1", "&limit=10"} {
			require.Equal(s.t, expected, fmt.Sprint(listStatuses(node, "/v1/transfers?status=rejected&counterparty="+counterparty+limit),
				listStatuses(node, "/v1/transfers/search?reference=E2E-1"+limit)), "%s with %s", node.Member, limit)
		}
	}
}

func TestRejectionBehindATombstoneIsListedUntilItsRetry(t *testing.T) {
	s := newTombstoneScenario(t)
	s.commitOperation(s.tombstone)
	s.requirePaymentViews("[rejected] [rejected]", s.debtor, s.creditor)
	require.Equal(t, "202 pending", s.submitStandingOrder(s.retry).summary)
	s.requirePaymentViews("[] [pending]", s.debtor)
	require.Equal(t, []string{"rejected"}, listStatuses(s.debtor, "/v1/transfers/search?reference="+s.tombstone.ID.String()))
	s.finalizeUntilLookup("200 final", s.retry, s.debtor)
	s.requirePaymentViews("[] [final]", s.debtor, s.creditor)
}

func TestRejectionBehindAPendingTombstoneIsListed(t *testing.T) {
	s := newTombstoneScenario(t)
	require.Equal(t, client.StatusPending, s.submitBatch(s.debtor, s.tombstone).Status)
	s.requirePaymentViews("[rejected] [rejected]", s.debtor, s.creditor)
}

func TestRejectionBehindAnExpiredTombstoneIsListed(t *testing.T) {
	s := newTombstoneScenario(t)
	marker := s.commitExpiry(s.tombstone)
	s.requirePaymentViews("[rejected] [rejected]", s.debtor, s.creditor)
	s.commitOperation(newFollowingAttempt(s.tombstone, marker))
	s.requirePaymentViews("[rejected] [rejected]", s.debtor, s.creditor)
}

func TestTombstoneKeepsOnlyTheLatestRejectionListed(t *testing.T) {
	s := newTombstoneScenario(t)
	repeat := newScenarioTransfer(1, uncoveredAmount)
	repeat.SetPredecessor(s.tombstone.GetPredecessor())
	s.commitOperation(newFollowingAttempt(s.tombstone, s.commitOperation(repeat)))
	s.requirePaymentViews("[rejected] []", s.debtor, s.creditor) // The repeat has no memo.
}

func TestRejectionBehindATombstoneIsNotListedWhileItsRetryMayBeElsewhere(t *testing.T) {
	s := newTombstoneScenario(t)
	s.commitOperation(s.tombstone)
	s.creditor.SetState(client.NodeStalled)
	s.retry.ExpiresAtMs = s.GetTime().UnixMilli() + 60_000
	s.AnnounceAttempt(s.debtor, s.retry)
	s.requirePaymentViews("[] [503]", s.debtor, s.creditor)
}

func TestPrunedDebtorListsTheRejectionBehindATombstone(t *testing.T) {
	s := newTombstoneScenario(t)
	s.commitOperation(s.tombstone)
	s.PassDuplicateWindow()
	s.PruneHistory(s.debtor)
	s.requirePaymentViews("[rejected] [rejected]", s.debtor)
}

func TestRejectionBehindATombstoneIsNotListedWhileFinalityIsBehind(t *testing.T) {
	s := newTombstoneScenario(t)
	s.commitOperation(s.tombstone)
	s.debtor.SetClockOffset(time.Until(s.GetTime()) + 20*time.Second)
	s.requirePaymentViews("[] [503]", s.debtor)
}
