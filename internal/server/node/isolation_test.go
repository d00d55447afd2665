package node

import (
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
)

func newTestTransfer() client.TransferRequest {
	return client.TransferRequest{ID: uuid.NewString(), DebitAccount: "usd", Creditor: "member-001", CreditAccount: "usd", Amount: "1", Currency: "USD"}
}

func TestOnlyACutOffNodeFailsReadinessBeforeTheStallTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil)
	observer := c.nodes[testPlainMember]
	getStatusAfterStop := func(stopped []*testNode) client.StatusReport {
		for _, running := range stopped {
			running.stopNode()
		}
		time.Sleep(3 * time.Second)
		status, err := observer.GetStatus(t.Context())
		requireNoError(t, err)
		return status
	}
	if status := getStatusAfterStop(c.nodes[:2]); status.State != client.NodeReady {
		t.Errorf("in a short stall of the network the node is %s (%s), expected ready", status.State, status.Reason)
	}
	status := getStatusAfterStop(c.nodes[2:testSignerCount])
	_, err := observer.SubmitTransfer(t.Context(), newTestTransfer(), client.Options{})
	if status.State != client.NodeStalled || !client.HasCode(err, client.CodeStalled) || !strings.Contains(err.Error(), "cut off") {
		t.Errorf("without peers the node is %s and a submission returns %v, expected stalled and cut off", status.State, err)
	}
}

func TestShutdownDrainsAWaitingRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil)
	debtor, transfer := c.nodes[testPlainMember], newTestTransfer()
	go func() {
		defer debtor.stopNode()
		for t.Context().Err() == nil {
			if _, err := debtor.GetTransfer(t.Context(), debtor.config.Member, transfer.ID, client.Options{}); err == nil {
				return
			}
		}
	}()
	operation, err := debtor.SubmitTransfer(t.Context(), transfer, client.Options{Wait: true})
	if err != nil || operation.Status != client.StatusFinal {
		t.Errorf("the transfer is %q with error %v, expected final", operation.Status, err)
	}
}
