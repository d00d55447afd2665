package paymentfile

import (
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// BuildMessage returns a transfer as a pacs.008. It fails if the memo contradicts the ledger.
func BuildMessage(network *client.Network, transfer *client.Operation) (*iso20022.Payment, error) {
	members := newDirectory(network)
	message, err := members.describeTransfer(transfer).BuildVerifiedPayment(members.isMember)
	if err == nil {
		message.IsReserved = transfer.Status == client.StatusReserved
	}
	return message, err
}

// DescribeAgent returns the agent by which a message identifies a member.
func DescribeAgent(name, bic, clearingID string) iso20022.Agent {
	agent := iso20022.Agent{Name: name, BIC: bic, ClearingID: clearingID}
	if system, number, hasSystem := strings.Cut(clearingID, ":"); hasSystem && system != "" && number != "" {
		agent.ClearingSystem, agent.ClearingID = system, number
	}
	return agent
}

// MemberFinder returns the member with the given name, BIC or clearing ID, or nil. field names identifier in an error.
type MemberFinder func(field, identifier string) (*client.Member, error)

// NewMemberFinder indexes members.
func NewMemberFinder(members []client.Member) MemberFinder {
	return newDirectory(&client.Network{Members: members}).findMember
}

func (d *directory) describeTransfer(operation *client.Operation) *iso20022.Transfer {
	return &iso20022.Transfer{
		Money: iso20022.Money{Amount: operation.Amount, Currency: operation.Currency},
		ID:    operation.ID, DebitAccount: operation.DebitAccount, CreditAccount: operation.CreditAccount, Memo: operation.Memo, Label: operation.Label,
		Debtor: d.describeMember(operation.Debtor), Creditor: d.describeMember(operation.Creditor), Time: operation.Time,
	}
}

func (d *directory) describeMember(name string) iso20022.Agent {
	if members := d.byName[name]; len(members) > 0 {
		return DescribeAgent(name, members[0].BIC, members[0].ClearingID)
	}
	return iso20022.Agent{Name: name}
}

// isMember reports whether agent identifies the member with the given name.
func (d *directory) isMember(agent iso20022.Agent, name string) bool {
	member, _ := d.findAgent("", agent) // An invalid agent is no member.
	return (member != nil && member.Name == name) || agent == d.describeMember(name)
}
