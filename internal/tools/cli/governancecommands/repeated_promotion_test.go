package governancecommands

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/core/governance"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/api/apitest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
	"github.com/lindqvist-cooperative/ledger/internal/tools/administration"
)

// promotingMember has no vote in the certificates of apitest, so its consensus key can change.
const promotingMember = 3

var promotionUpdate = governance.Update{PromoteSecondary: 1}

// promotionFixture is a ledger with two running nodes, in which promotingMember has the secondary node 1.
type promotionFixture struct {
	*apitest.Ledger
	t *testing.T
}

func newPromotionFixture(t *testing.T) promotionFixture {
	return newPromotionFixtureFrom(t, protocoltest.NewFixture(4, 4, 4))
}

func newPromotionFixtureFrom(t *testing.T, fixture *protocoltest.Fixture) promotionFixture {
	members, node := &fixture.Genesis.Configuration.Members, protocoltest.NewMember(50)
	*members = append(*members, new((*members)[promotingMember].NewSecondary(1, node.Address, node.Keys.Identity, node.Keys.Consensus)))
	return promotionFixture{apitest.NewLedgerFrom(t, 2, fixture), t}
}

func (f promotionFixture) fetchState() *administration.State {
	state, err := administration.FetchState(f.t.Context(), f.Nodes[0].Client)
	require.NoError(f.t, err)
	return state
}

func (f promotionFixture) signUpdate(update governance.Update) client.SignedBatch {
	batch, err := f.fetchState().SignAction(protocoltest.GetSigner(promotingMember, "administration"), governance.Action{Type: governance.ActionUpdate, Update: &update})
	require.NoError(f.t, err)
	return batch
}

// submitBatch returns the refusal of batch by the node at nodeIndex, without a wait for finality.
func (f promotionFixture) submitBatch(nodeIndex int, batch client.SignedBatch) error {
	results, err := f.Nodes[nodeIndex].Client.SubmitBatch(f.t.Context(), batch, client.Options{})
	if err == nil && results[0].Error != nil {
		return results[0].Error
	}
	return err
}

// runSubmitCommand runs `governance submit` for batch at handler, with the token of node 0.
func (f promotionFixture) runSubmitCommand(handler http.Handler, batch client.SignedBatch) error {
	server := httptest.NewServer(handler)
	defer server.Close()
	path := filepath.Join(f.t.TempDir(), "action.json")
	require.NoError(f.t, config.CreateJSONFile(path, batch))
	f.t.Setenv("LINDQVIST_API_TOKEN", f.Nodes[0].Token)
	command := NewCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{"submit", "--api-url", server.URL, path})
	return command.ExecuteContext(f.t.Context())
}

func TestNodeChangesAreRefusedWhileAPromotionIsPending(t *testing.T) {
	f := newPromotionFixture(t)
	first := f.signUpdate(promotionUpdate)
	require.NoError(t, f.submitBatch(0, first))
	for _, update := range []governance.Update{promotionUpdate, {RemoveSecondary: 1}, {Address: "127.0.0.1:100"}, {Secondary: 1, Address: "127.0.0.1:100"}} {
		require.ErrorContains(t, f.submitBatch(0, f.signUpdate(update)), "an earlier promotion of this member is pending")
	}
	require.NoError(t, f.submitBatch(0, first), "a repeat of the same ID")
	require.NoError(t, f.submitBatch(0, f.signUpdate(governance.Update{MemoKey: protocoltest.NewMember(51).Keys.Memo[0]})), "an update of no node")
	f.ExecuteBlock(2)
	f.Commit()
	require.NoError(t, f.submitBatch(0, f.signUpdate(promotionUpdate)), "a promotion of the former primary")
}

func TestUpdateThatIsPendingAtAnotherNodeDoesNotChangeThePromotedNode(t *testing.T) {
	for _, update := range []governance.Update{promotionUpdate, {Address: "127.0.0.1:100"}} {
		f := newPromotionFixture(t)
		promotion, stranded := f.signUpdate(promotionUpdate), f.signUpdate(update)
		require.NoError(t, f.submitBatch(1, promotion))
		f.ExecuteBlock(1)
		require.NoError(t, f.submitBatch(0, stranded))
		f.Commit()
		f.StartFinalizing()
		require.ErrorIs(t, f.runSubmitCommand(f.Nodes[0].Handler, stranded), administration.ErrRejected)
		require.Equal(t, protocoltest.NewMember(50).Address, f.fetchState().Current.Members[promotingMember].Address)
	}
}

func TestPromotionThatWasSignedBeforeAnotherIsRefusedInVersion3(t *testing.T) {
	f := newPromotionFixtureFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
	first, second, removal := f.signUpdate(promotionUpdate), f.signUpdate(promotionUpdate), f.signUpdate(governance.Update{RemoveSecondary: 1})
	commitAddress := func(member protocol.MemberIndex, address string) {
		f.CommitOperations(governance.Action{Type: governance.ActionUpdate, Update: &governance.Update{Address: address}}.BuildOperation(member, protocol.OperationID{1}, 0))
	}
	commitAddress(1, "127.0.0.1:100")
	require.NoError(t, f.submitBatch(0, first), "after an epoch without a promotion")
	f.ExecuteBlock(1)
	f.Commit()
	commitAddress(2, "127.0.0.1:101")
	require.EqualValues(t, 3, f.fetchState().Current.Number)
	require.ErrorContains(t, f.submitBatch(0, second), "could revert a promotion")
	require.NoError(t, f.runSubmitCommand(f.Nodes[0].Handler, first), "a repeat of the same ID")
	require.NoError(t, f.submitBatch(0, removal), "an offline key can sign both steps of the former primary's exclusion at once")
}

func TestExpiredPromotionBlocksNoOther(t *testing.T) {
	f := newPromotionFixture(t)
	require.NoError(t, f.submitBatch(0, f.signUpdate(promotionUpdate)))
	f.AdvanceTime(time.Duration(f.fetchState().MaxLifetimeMs)*time.Millisecond + time.Minute)
	f.CommitOperations()
	second := f.signUpdate(promotionUpdate)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, f.submitBatch(0, second)) }, time.Minute, 5*time.Millisecond)
}

func TestCommandFailsIfAPromotionAtAnotherNodeRevertsItsOwnInVersion3(t *testing.T) {
	f := newPromotionFixtureFrom(t, protocoltest.NewVersion3Fixture(4, 4, 4))
	first, second := f.signUpdate(promotionUpdate), f.signUpdate(promotionUpdate)
	require.NoError(t, f.submitBatch(1, first))
	commitPromotions := sync.OnceFunc(func() {
		if assert.NoError(t, f.submitBatch(0, second)) {
			f.ExecuteBlock(2)
			f.Commit()
		}
	})
	err := f.runSubmitCommand(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			commitPromotions()
		}
		f.Nodes[0].Handler.ServeHTTP(writer, request)
	}), second)
	require.ErrorContains(t, err, "the primary is unchanged")
}

func TestPromotionSucceedsIfAProxyFailsOverToALaggingNode(t *testing.T) {
	const staleResponseCount = 3 // One precedes the submission.
	f := newPromotionFixture(t)
	promotion, staleState := f.signUpdate(promotionUpdate), f.fetchState().Governance
	commitPromotion := sync.OnceFunc(func() {
		if assert.NoError(t, f.submitBatch(0, promotion)) {
			f.ExecuteBlock(1)
			f.Commit()
		}
	})
	var stateRequestCount atomic.Int64
	require.NoError(t, f.runSubmitCommand(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			commitPromotion()
		} else if request.URL.Path == "/v1/governance" && stateRequestCount.Add(1) <= staleResponseCount {
			writer.Header().Set("Content-Type", "application/json")
			assert.NoError(t, json.NewEncoder(writer).Encode(staleState))
			return
		}
		f.Nodes[0].Handler.ServeHTTP(writer, request)
	}), promotion))
	require.Greater(t, stateRequestCount.Load(), int64(staleResponseCount))
}
