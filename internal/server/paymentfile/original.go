package paymentfile

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// maxCandidateCount bounds the transfers that one transaction compares. With more, its reference is refused as ambiguous.
const maxCandidateCount = 100

// searchFunc is Node.SearchTransfers.
type searchFunc func(client.SearchQuery) (client.SearchPage, error)

// findOriginal returns the one final transfer that has every identifier which a return or recall states.
func (p *parser) findOriginal(source *iso20022.Payment) (*client.Operation, error) {
	stated := source.Transaction
	query := client.SearchQuery{Reference: cmp.Or(getOriginalID(stated), stated.GetValue("OrgnlEndToEndId")), Debtor: p.findOriginalDebtor(source), Limit: maxCandidateCount}
	if query.Reference == "" {
		return nil, iso20022.NewError("CH21", "there is no OrgnlUETR, OrgnlClrSysRef or OrgnlEndToEndId")
	}
	page, err := p.searchTransfers(query)
	if err != nil {
		return nil, err
	}
	matches := slices.DeleteFunc(page.Transfers, func(candidate client.Operation) bool { return !p.isOriginal(source, &candidate) })
	switch {
	case len(matches) > 1 || (page.NextCursor != "" && (getOriginalID(stated) == "" || query.Debtor == "")):
		return nil, iso20022.NewError("NOOR", "%.40q can identify more than one transfer; state OrgnlUETR or OrgnlClrSysRef, and OrgnlTxRef/DbtrAgt", query.Reference)
	case len(matches) == 0:
		return nil, iso20022.NewError("NOOR", "this node has no transfer that %s can %s with the reference %.40q and every other stated identifier and agent",
			p.network.Member, p.getKind(), query.Reference)
	case matches[0].Status != client.StatusFinal:
		return nil, iso20022.NewError("NOOR", "transfer %s/%s is %s, expected final; a reserved transfer is released by its creditor's refusal", matches[0].Debtor, matches[0].ID, matches[0].Status)
	}
	original := &matches[0]
	for _, path := range []string{"OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"} {
		if amount := stated.FindChild(path); amount != nil && !amount.HasAmount(iso20022.Money{Amount: original.Amount, Currency: original.Currency}) {
			return nil, iso20022.NewError("AM09", "%s %.40q or its currency differs from the %s %s of transfer %s", path, amount.Text, original.Amount, original.Currency, original.ID)
		}
	}
	return original, nil
}

func getOriginalID(stated *iso20022.Element) string {
	return cmp.Or(stated.GetValue("OrgnlUETR"), stated.GetValue("OrgnlClrSysRef"))
}

// findOriginalDebtor returns "" for a return that names no member as its recipient.
func (p *parser) findOriginalDebtor(source *iso20022.Payment) string {
	if p.getKind() == protocol.KindRecall {
		return p.network.Member
	}
	for _, path := range []string{"TxInf/OrgnlTxRef/DbtrAgt", "TxInf/InstdAgt", "GrpHdr/InstdAgt", "TxInf/RtrChain/CdtrAgt"} {
		// isOriginal and checkRoute refuse an invalid agent.
		if member, _ := p.directory.findAgent(path, iso20022.NewAgent(joinSections(source).FindChild(path))); member != nil {
			return member.Name
		}
	}
	return ""
}

func (p *parser) isOriginal(source *iso20022.Payment, candidate *client.Operation) bool {
	if candidate.Type != protocol.KindTransfer.String() || candidate.Status == client.StatusRejected ||
		(p.getKind() == protocol.KindReturn && candidate.Creditor != p.network.Member) {
		return false
	}
	stated, actual := joinSections(source), joinSections(p.directory.describeTransfer(candidate).BuildPayment())
	for path, member := range map[string]string{"TxInf/OrgnlTxRef/DbtrAgt": candidate.Debtor, "TxInf/OrgnlTxRef/CdtrAgt": candidate.Creditor} {
		if agent := stated.FindChild(path); agent != nil && !p.directory.isMember(iso20022.NewAgent(agent), member) {
			return false
		}
	}
	var pairs [][2]string
	for _, name := range []string{"InstrId", "EndToEndId", "TxId"} {
		pairs = append(pairs, [2]string{stated.GetValue("TxInf/Orgnl" + name), actual.GetValue("CdtTrfTxInf/PmtId/" + name)})
	}
	if reference := stated.GetValue("TxInf/OrgnlClrSysRef"); !strings.EqualFold(reference, iso20022.FormatClearingReference(candidate.ID)) {
		pairs = append(pairs, [2]string{reference, actual.GetValue("CdtTrfTxInf/PmtId/ClrSysRef")})
	}
	// A debtor can have repeated a payment in a message with another MsgId, so that only narrows a search without an ID.
	if getOriginalID(source.Transaction) == "" {
		group := cmp.Or(stated.FindChild("TxInf/OrgnlGrpInf"), stated.FindChild("GrpHdr/OrgnlGrpInf"), stated.FindChild("Assgnmt/OrgnlGrpInfAndCxl"))
		pairs = append(pairs, [2]string{group.GetValue("OrgnlMsgId"), actual.GetValue("GrpHdr/MsgId")})
	}
	return !slices.ContainsFunc(pairs, func(pair [2]string) bool {
		return pair[0] != "" && pair[0] != iso20022.NotProvided && pair[0] != pair[1]
	})
}
