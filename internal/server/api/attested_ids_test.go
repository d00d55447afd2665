package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
)

// newAgedScenario returns a ledger on version that has paid and then forgotten the ID of paid.
func newAgedScenario(t *testing.T, version uint32) (_ *idScenario, paid protocol.Operation) {
	t.Parallel()
	fixture := protocoltest.NewFixture(4, 4, 4)
	fixture.Genesis.Configuration.ProtocolVersion = version
	s, paid := convertToIDScenario(t, apitest.NewLedgerFrom(t, 3, fixture)), protocoltest.NewTransfer(1, debtorMember, creditorMember, 50_000, 0)
	s.commitOperation(paid)
	s.PassDuplicateWindow()
	return s, paid
}

func (s *idScenario) signAsClient(operations ...protocol.Operation) *protocol.Batch {
	completed := s.SignBatch(operations...)
	return must(protocol.SignBatch(s.GetNetwork().GenesisHash, protocoltest.GetSigner(completed.Member, "payment"), completed.Reference, completed.Operations))
}

func (s *idScenario) postBatch(node *apitest.Node, batch *protocol.Batch) client.Result {
	response := s.sendRequest(node, "/v1/batches", client.SignedBatch{Encoded: batch.Encoded})
	if response.problem.Status != 0 {
		return client.Result{Error: &response.problem}
	}
	var results client.Results
	require.NoError(s.t, json.Unmarshal(response.body, &results))
	return results.Results[0]
}

func (s *idScenario) getDebtorBalance() string {
	return must(s.debtor.Client.GetAccount(s.t.Context(), s.debtor.Member, "usd")).Balance
}

func TestFaultyProducerGivesAPaidIDNoSecondEntry(t *testing.T) {
	s, paid := newAgedScenario(t, protocol.Version5)
	uncovered, last := paid, protocoltest.NewTransfer(2, creditorMember, debtorMember, 1, 0)
	uncovered.Amount = uncoveredAmount
	s.CommitDelayedBatches([]*protocol.Batch{s.signAsClient(uncovered), s.signAsClient(paid)})
	require.Equal(t, "999500.00", s.getDebtorBalance())
	s.commitOperation(last)
	var eventTypes []client.EventType
	for event, err := range s.debtor.Client.StreamEvents(t.Context(), client.EventQuery{}) {
		require.NoError(t, err)
		if event.ID == last.ID.String() {
			break
		}
		eventTypes = append(eventTypes, event.Event)
	}
	require.Equal(t, []client.EventType{client.EventDebit}, eventTypes)
}

func TestOwnNodeWithoutAPaymentKeyAttestsAClientsUndatedID(t *testing.T) {
	s, paid := newAgedScenario(t, protocol.Version5)
	s.StopNode(s.debtor)
	s.debtor.LacksPaymentKey = true
	s.ResumeNode(s.debtor)
	require.Equal(t, client.StatusFinal, s.postBatch(s.debtor, s.signAsClient(paid)).Status)
	unused, late := protocoltest.NewTransfer(2, debtorMember, creditorMember, 100, 0), protocoltest.NewTransfer(3, debtorMember, creditorMember, 100, s.GetTime().UnixMilli()-1)
	require.Nil(t, s.postBatch(s.debtor, s.signAsClient(unused)).Error)
	s.finalizeUntilLookup("200 final", unused, s.debtor)
	require.Nil(t, s.postBatch(s.debtor, s.signAsClient(late)).Error)
	s.finalizeUntilLookup("200 expired", late, s.debtor)
	require.Equal(t, "999499.00", s.getDebtorBalance())
}

func TestNodeAttestsItsOwnUndatedIDs(t *testing.T) {
	s, _ := newAgedScenario(t, protocol.Version5)
	for number, expected := range []string{"200 final", "200 expired"} {
		transfer := protocoltest.NewTransfer(uint64(2+number), debtorMember, creditorMember, 100, 0)
		request := client.TransferRequest{ID: transfer.ID.String(), DebitAccount: "usd", Creditor: s.creditor.Member, CreditAccount: "usd", Amount: "1.00", Currency: "USD"}
		s.requireResponse("202 pending", s.debtor, "/v1/transfers", request)
		if expected == "200 expired" {
			s.DelayBatches(1)
			s.AdvanceTime(2 * time.Hour)
		}
		s.finalizeUntilLookup(expected, transfer, s.debtor)
	}
}

func TestOtherMembersNodeRefusesWhatItCannotAttest(t *testing.T) {
	s, paid := newAgedScenario(t, protocol.Version4)
	pending, undated, dated := paid, paid, paid
	pending.ID[0], undated.ID[0], dated.ID = 1, 2, protocol.SetIDTime(dated.ID, s.GetTime().UnixMilli())
	require.Nil(t, s.postBatch(s.archive, s.signAsClient(pending)).Error)
	delayed := s.DelayBatches(1)
	s.CommitActivation(protocol.Version5)
	s.CommitDelayedBatches(delayed)
	s.finalizeUntilLookup("200 final", pending, s.archive)

	refusal := s.postBatch(s.archive, s.signAsClient(undated)).Error
	require.NotNil(t, refusal)
	require.Equal(t, http.StatusGone, refusal.Status)
	require.Contains(t, refusal.Detail, "only a node of the signing member")
	require.Equal(t, client.StatusFinal, s.postBatch(s.archive, s.signAsClient(paid)).Status)
	require.Nil(t, s.postBatch(s.archive, s.signAsClient(dated)).Error)
	s.finalizeUntilLookup("200 final", dated, s.archive)
}

func TestNodeSendsNoForwardedBatchWithAPaidID(t *testing.T) {
	for name, version := range map[string]uint32{"version 4": protocol.Version4, "version 5": protocol.Version5} {
		t.Run(name, func(t *testing.T) {
			s, paid := newAgedScenario(t, version)
			expiredMs := time.Now().UnixMilli() - 1
			companion, later := protocoltest.NewTransfer(2, debtorMember, creditorMember, 1, expiredMs), protocoltest.NewTransfer(3, debtorMember, creditorMember, 1, expiredMs)
			s.debtor.ForwardBatch(creditorMember, s.signAsClient(companion, paid))
			s.debtor.ForwardBatch(creditorMember, s.signAsClient(later))
			s.finalizeUntilLookup("200 expired", later, s.debtor)
			require.Equal(t, "999500.00", s.getDebtorBalance())
			s.requireLookup("404 retryable", companion, s.debtor)
		})
	}
}

func TestNodeAttestsABatchOfTheMaximumSize(t *testing.T) {
	s, _ := newAgedScenario(t, protocol.Version5)
	transfers := make([]protocol.Operation, 400)
	for index := range transfers {
		transfers[index] = protocoltest.NewTransfer(uint64(100+index), debtorMember, creditorMember, 1, 0)
		transfers[index].Memo = make([]byte, 1000)
	}
	shorter := s.signAsClient(transfers...)
	transfers, reference := slices.Clone(shorter.Operations), shorter.Reference
	for index := range transfers {
		transfers[index].Memo = slices.Clone(transfers[index].Memo)
	}
	for index := range protocol.MaxBatchSizeBytes - len(shorter.Encoded) {
		transfers[index%len(transfers)].Memo = append(transfers[index%len(transfers)].Memo, 0)
	}
	require.Nil(t, s.postBatch(s.debtor, must(protocol.SignBatch(s.GetNetwork().GenesisHash, protocoltest.GetSigner(debtorMember, "payment"), reference, transfers))).Error)
	require.Len(t, s.DelayBatches(len(transfers))[0].Encoded, protocol.MaxCountersignedSizeBytes)
}
