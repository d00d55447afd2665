package api

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

var textContentType = []string{"text/plain; charset=utf-8"}

// describeUnreadiness returns the 503 of a node that is syncing or stalled.
func describeUnreadiness(status *NodeStatus) *client.Problem {
	code := client.CodeUnavailable
	switch status.State {
	case client.NodeSyncing:
		code = client.CodeSyncing
	case client.NodeStalled:
		code = client.CodeStalled
	}
	return newRefusal(http.StatusServiceUnavailable, code, "the node is %s: %s", status.State, cmp.Or(status.Reason, "try again later"))
}

// checkSynced fails while the node is syncing, and otherwise reports whether it is current. Call it
// before reading the store: what is read afterwards is at least as recent.
func (s *queryService) checkSynced() (isCurrent bool, _ error) {
	status := s.Node.GetStatus()
	if status.State == client.NodeSyncing {
		return false, describeUnreadiness(&status)
	}
	return status.State == client.NodeReady, nil
}

func (s *queryService) isCurrent() bool { return s.Node.GetStatus().State == client.NodeReady }

func checkLiveness(writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, http.StatusOK, textContentType, []byte("ok\n"))
	return nil
}

func (s *server) checkReadiness(writer http.ResponseWriter, _ *http.Request) error {
	if err := s.checkIsAvailable(); err != nil {
		return err
	}
	// The header tells a proxy that waiting requests will complete, also at a node that lags.
	head := s.Store.GetHead()
	writer.Header().Set(client.CheckpointSlotHeader, strconv.FormatUint(uint64(head.Checkpoint.Slot), 10))
	if err := s.Node.CheckLag(); err != nil {
		problem := newRefusal(http.StatusServiceUnavailable, client.CodeUnavailable, "%v", err)
		problem.Checkpoint = new(s.describeCheckpoint(head, true))
		return problem
	}
	writeBody(writer, http.StatusOK, textContentType, []byte("ready\n"))
	return nil
}

// checkIsAvailable returns the 503 of /readyz for every cause but a lag.
func (s *server) checkIsAvailable() error {
	if status := s.Node.GetStatus(); status.State != client.NodeReady {
		return describeUnreadiness(&status)
	}
	return cmp.Or(s.drain.checkIsServing(), s.checkCanPay())
}

// CanPay reports whether /readyz passes, apart from NodeView.CheckLag.
func (h *Handler) CanPay() bool { return h.checkIsAvailable() == nil }

func (s *server) getStatus(writer http.ResponseWriter, _ *http.Request) error {
	status := s.getNodeStatus()
	return writeJSON(writer, http.StatusOK, &client.StatusReport{
		Member:             s.getMemberName(s.Self),
		NodeStatus:         status,
		PaymentProblem:     s.findPaymentProblem(),
		Signers:            s.Node.GetSignerHealth(),
		Governance:         s.describeGovernanceHealth(),
		LowBalanceAccounts: s.Submissions.ListLowBalanceAccounts(),
		History:            s.describeHistory(),
		Archive:            s.describeArchive(),
		Checkpoint:         s.describeCheckpoint(s.Store.GetHead(), status.State == client.NodeReady),
		Time:               s.GetTime().UTC().Truncate(time.Millisecond),
	})
}

func (s *server) getPeers(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, http.StatusOK, &client.PeerList{Peers: s.Node.GetPeers()})
}

// getGenesis uses the encoder that defines the genesis hash.
func (s *server) getGenesis(writer http.ResponseWriter, _ *http.Request) error {
	document, err := json.MarshalIndent(s.Network.Genesis, "", "  ")
	if err == nil {
		writeBody(writer, http.StatusOK, jsonContentType, append(document, '\n'))
	}
	return err
}

func (s *server) getNetwork(writer http.ResponseWriter, _ *http.Request) error {
	network, err := s.describeNetwork()
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, &network)
}

// getIDSuffix returns no suffix while execution still ignores the time of an ID, because a client could then have one paid ahead of its time.
func (c *Config) getIDSuffix() protocol.IDSuffix {
	if c.Store.MayPredateVersion4(c.Store.GetHead().Checkpoint.Slot) {
		return nil
	}
	return protocol.DeriveIDSuffix(c.Store.GetLastVersion3Block())
}

func (s *queryService) describeNetwork() (client.Network, error) {
	isCurrent, err := s.checkSynced()
	if err != nil {
		return client.Network{}, err
	}
	head := s.Store.GetHead()
	network := client.Network{
		Name:                s.Network.Name,
		GenesisHash:         s.Network.GenesisHash.String(),
		Member:              s.getMemberName(s.Self),
		ProtocolVersion:     head.Configuration.ProtocolVersion,
		NodeProtocolVersion: protocol.LatestVersion,
		DefaultLifetimeMs:   head.Configuration.Parameters.DefaultLifetimeMs,
		MaxLifetimeMs:       s.Network.Timing.MaxLifetimeMs,
		DuplicateWindowMs:   s.Network.Timing.DuplicateWindowMs,
		Reference:           s.describeCheckpoint(head, isCurrent),
		IDSuffix:            s.getIDSuffix().String(),
	}
	if predecessors := s.Network.Predecessors; len(predecessors) > 0 {
		network.FirstGenesisHash = predecessors[0].GenesisHash.String()
	}
	for index, member := range head.Configuration.Members {
		network.Members = append(network.Members, describeMember(index, member))
	}
	memberCount := len(s.Network.Configuration.Members)
	for _, transition := range s.Store.GetTransitions() {
		for ; memberCount < min(len(transition.Configuration.Members), len(network.Members)); memberCount++ {
			network.Members[memberCount].AdmissionPosition = transition.Certificate.Checkpoint.LedgerSize
		}
	}
	for _, currency := range head.Configuration.Currencies {
		description := client.Currency{Code: currency.Code.String(), Exponent: currency.Exponent}
		for _, amount := range head.ListIssuerAmounts(&currency) {
			issuer := client.Issuer{
				Member: amount.Member, Cap: protocol.FormatAmount(amount.CapMinorUnits, currency.Exponent),
				Outstanding: protocol.FormatAmount(amount.OutstandingMinorUnits, currency.Exponent),
			}
			if amount.IsFormer {
				description.FormerIssuers = append(description.FormerIssuers, issuer)
			} else {
				description.Issuers = append(description.Issuers, issuer)
			}
		}
		network.Currencies = append(network.Currencies, description)
	}
	return network, nil
}

func describeMember(index int, member *protocol.Member) client.Member {
	description := client.Member{
		Index: index, Name: member.Name, Region: member.Region, BIC: member.BIC, ClearingID: member.ClearingID,
		State: cmp.Or(string(member.State), "active"), IsProducer: member.IsProducer, IsSigner: member.IsSigner,
		PaymentKey: member.Keys.Payment.String(),
	}
	for _, key := range member.Keys.Memo {
		description.MemoKeys = append(description.MemoKeys, key.String())
	}
	return description
}
