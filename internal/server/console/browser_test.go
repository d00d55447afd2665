package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/go-json-experiment/json"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/server/console"
	"github.com/lindqvist-cooperative/ledger/internal/server/console/consoletest"
)

const transferID = "8a562c67-ca16-48ba-b074-65581be6f011"

// fakeNode is the API of a member without a role among 400. While mutex is held, it does not respond.
type fakeNode struct {
	mutex    sync.Mutex
	status   client.StatusReport
	snapshot console.Snapshot
	transfer client.Operation
	network  client.Network
}

func newFakeNode() *fakeNode {
	now := time.Now().UTC()
	node := &fakeNode{
		status: client.StatusReport{Member: "member-399", Time: now, Checkpoint: client.Checkpoint{Time: now, IsCurrent: true}},
		transfer: client.Operation{
			ID: transferID, Status: client.StatusTentative, Debtor: "member-123", Creditor: "member-399", Amount: "90071992547409.93", Currency: "USD", DecisionDeadline: now,
		},
	}
	node.status.State, node.status.Peers.ConnectedCount, node.status.Signers.ToleratedFailureCount = client.NodeReady, 20, new(33)
	node.status.Finality = client.FinalityStatus{SignerState: "observing", SignerCount: 100, Quorum: 67}
	for index := range 400 {
		node.snapshot.Members = append(node.snapshot.Members,
			console.MemberSummary{Name: fmt.Sprintf("member-%03d", index), Region: fmt.Sprint("region-", index%5), IsProducer: index < 50, IsSigner: index < 100})
	}
	for index := range 20 { // One block is not final although later ones are.
		node.snapshot.Blocks = append(node.snapshot.Blocks, console.GraphBlock{
			Hash: protocol.Hash{byte(index)}, Slot: protocol.Slot(100 + index), Producer: protocol.MemberIndex(index), Role: console.RoleBlue, IsFinal: index < 12 && index != 8,
		})
	}
	return node
}

func (n *fakeNode) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	time.Sleep(150 * time.Millisecond)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	transfers, checkpoint := []client.Operation{n.transfer}, n.status.Checkpoint
	if query := request.URL.Query(); query.Get("type") == "exchange" {
		transfers[0].Type, transfers[0].CounterLeg = "exchange", &client.CounterLeg{Amount: "56.10", Currency: "PHP"}
	}
	position := client.Position{AccountBalance: client.AccountBalance{Account: "usd" + request.URL.Query().Get("cursor")}}
	_ = json.MarshalWrite(writer, map[string]any{
		"/v1/status": n.status, "/v1/console": n.snapshot, "/v1/peers": client.PeerList{}, "/v1/approvals": client.ApprovalList{},
		"/v1/network":          n.network,
		"/v1/positions":        client.PositionPage{Positions: []client.Position{position}, NextCursor: "-second", Checkpoint: checkpoint},
		"/v1/transfers":        client.TransferPage{Transfers: transfers, Checkpoint: checkpoint},
		"/v1/transfers/search": client.SearchPage{},
		"/v1/reservations":     client.ReservationPage{Reservations: transfers, Checkpoint: checkpoint},
	}[request.URL.Path])
}

func openConsole(t *testing.T) (consoletest.Browser, *fakeNode, *httptest.Server) {
	page, node, mux := consoletest.StartBrowser(t), newFakeNode(), http.NewServeMux()
	mux.Handle(console.Path, console.NewAssetHandler())
	mux.Handle("/v1/", node)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page.RunSteps(chromedp.Navigate(console.FormatLink(server.URL, "token")))
	page.WaitForText("even if 33 more signers fail", "#state .ready", "#graph .block")
	return page, node, server
}

func TestPausedConsoleShowsALostQuorumASlowPollAndAnOutage(t *testing.T) {
	t.Parallel()
	page, node, server := openConsole(t)
	page.RequireCondition(`[...document.querySelectorAll("#graph .not-final")].filter((block) =>
		block.getBoundingClientRect().left > document.querySelector(".final-area").getBoundingClientRect().right).length === 9`)
	page.RunSteps(chromedp.Focus(chromedp.CSS("#earlier-block")), chromedp.KeyEvent(kb.Enter+kb.Enter))
	page.WaitForText("Slot 118 by member-018", "#pause[aria-pressed=true]", "#graph .selected")

	var names []string
	node.applyChange(func() {
		for _, member := range node.snapshot.Members[:34] {
			names = append(names, member.Name)
			node.status.Signers.Failed = append(node.status.Signers.Failed, client.FailedSigner{Member: member.Name, Cause: "unreachable"})
		}
		node.status.Signers.ToleratedFailureCount, node.status.Evidence, node.snapshot.Blocks = new(-1), []client.Equivocation{{Member: "member-077"}}, nil
	})
	page.WaitForText("The network cannot finalize payments: this node sees 66 of 100 signers", "#state .stalled")
	page.WaitForText("Down or unreachable: " + strings.Join(names, ", "))
	page.WaitForText("Caught equivocating: member-077")
	page.CheckLayout("dark", 1400)
	page.CheckLayout("light", 360)

	node.applyChange(func() {
		page.WaitForText("slow to respond", "#state .offline")
		page.WaitForText("did not respond within 5 s")
		node.status.Signers, node.status.Time = client.SignerHealth{UnknownCount: 80}, node.status.Time.Add(10*time.Second)
	})
	page.WaitForText("last checkpoint here is 10 s old", "#state .stalled", "#graph .selected")
	server.Close()
	page.WaitForText("This browser cannot reach the node.", "#state .offline")
	page.RequireCondition(`!document.body.innerText.includes("Error")`)
}

func TestClerkFollowsAnIncomingPaymentAndPagesBalances(t *testing.T) {
	t.Parallel()
	page, node, _ := openConsole(t)
	page.WaitForText("90,071,992,547,409.93 USD", "#reservations td", "#payments td", "#balances td")
	page.SubmitField("#transfer-id", transferID)
	page.WaitForText("member-123", "#transfer .tentative")
	node.applyChange(func() { node.transfer.Status = client.StatusFinal })
	page.WaitForText("member-123", "#transfer .final", "#payments .final")
	page.RunSteps(chromedp.Click(chromedp.CSS("#balances button:last-child")))
	page.WaitForText("usd-second")
}

func TestConsoleShowsUnvotedProposalsLostMembersAndIssuers(t *testing.T) {
	t.Parallel()
	page, node, _ := openConsole(t)
	page.WaitForText("No open proposal lacks this member's vote.")
	hash := protocol.Hash{0xab}.String()
	node.applyChange(func() {
		node.status.Governance = client.GovernanceHealth{
			ActiveMemberCount: 400, RequiredVoteCount: 267, UnreachableMembers: []string{"member-200"}, ToleratedLossCount: 132,
			UnvotedProposals: []client.UnvotedProposal{{Hash: hash, Proposer: "member-007", ExpiresAt: node.status.Time, VoteCount: 12}},
		}
		node.network.Currencies = []client.Currency{{
			Code: "USD", Issuers: []client.Issuer{{Member: "member-001", Cap: "9000.00", Outstanding: "1234.50"}},
			FormerIssuers: []client.Issuer{{Member: "member-002", Cap: "0.00", Outstanding: "7654.00"}},
		}}
	})
	for _, expected := range []string{hash, "12 of 267", "Unreachable: member-200. Losing 133 more would end governance.", "1,234.50", "7,654.00"} {
		page.WaitForText(expected, "#proposals td", "#issuers td")
	}
	page.CheckLayout("light", 360)
	node.applyChange(func() { node.status.Governance.ToleratedLossCount, node.status.Governance.UnvotedProposals = -1, nil })
	page.WaitForText("Governance needs 1 of them.")
	page.WaitForText("No open proposal lacks this member's vote.")
}

func TestConsoleSaysWhyAReadyNodeCannotPay(t *testing.T) {
	t.Parallel()
	page, node, _ := openConsole(t)
	page.WaitForText("This node can finalize payments.")
	node.applyChange(func() { node.status.PaymentProblem = "the payment key is revoked" })
	page.WaitForText("This node cannot pay: the payment key is revoked.", "#verdicts .failed", "#verdicts .healthy")
	page.RequireCondition(`!document.body.innerText.includes("This node can finalize")`)
}

func TestClerkListsExchangesAndKeepsAResultThroughAnOutage(t *testing.T) {
	t.Parallel()
	page, _, server := openConsole(t)
	page.RunSteps(chromedp.Focus(chromedp.CSS("#type")), chromedp.KeyEvent("E"))
	page.WaitForText("USD for 56.10 PHP", "#payments td")
	for _, text := range []string{transferID[:30], "invoice-17", "…" + transferID[28:], "20270109"} {
		page.SubmitField("#transfer-id", text)
		if strings.Contains(transferID, strings.TrimPrefix(text, "…")) {
			page.WaitForText("An ID has 32 hexadecimal digits.")
		} else {
			page.WaitForText("knows no transfer")
		}
	}
	page.SubmitField("#transfer-id", transferID)
	page.WaitForText("member-123", "#transfer .tentative")
	server.Close()
	page.WaitForText("This result is from", "#transfer .tentative")
}

func TestGraphPansToTheSelectedBlock(t *testing.T) {
	t.Parallel()
	page, _, _ := openConsole(t)
	page.CheckLayout("light", 360)
	const isVisible = `((graph, block) => block.left > graph.left + 104 && block.right < graph.right)(
		document.querySelector("#graph").getBoundingClientRect(), document.querySelector("#graph .selected").getBoundingClientRect())`
	page.RunSteps(chromedp.Focus(chromedp.CSS("#earlier-block")), chromedp.KeyEvent(strings.Repeat(kb.Enter, 20)))
	page.WaitForText("Slot 100 by member-000")
	page.RequireCondition(isVisible)
	page.RunSteps(chromedp.Focus(chromedp.CSS("#later-block")), chromedp.KeyEvent(strings.Repeat(kb.Enter, 19)))
	page.WaitForText("Slot 119 by member-019")
	page.RequireCondition(isVisible)
}
