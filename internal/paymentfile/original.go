package paymentfile

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/lindqvist-cooperative/ledger/client"
	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// One transaction compares at most maxCandidateCount transfers. With more, its reference is refused as ambiguous.
const (
	maxCandidateCount   = 5000
	candidatePageLength = 100
)

// missingOriginalError is the defect of a transaction whose original is not final at the node's checkpoint.
type missingOriginalError struct{ error }

func (e missingOriginalError) Unwrap() error { return e.error }

// findOriginal returns the one final transfer that has every identifier which a return or recall states. It appends
// to candidates each transfer with one of its references.
func (p *parser) findOriginal(source *iso20022.Payment, candidates *[]client.Operation) (*client.Operation, error) {
	stated := source.Transaction
	references := []string{stated.GetValue("OrgnlUETR")}
	if references[0] == "" {
		// An OrgnlClrSysRef is the ledger's ID, or else the debtor's own reference, which no index has.
		references = slices.DeleteFunc([]string{stated.GetValue("OrgnlClrSysRef"), stated.GetValue("OrgnlEndToEndId")}, func(reference string) bool {
			return reference == "" || reference == iso20022.NotProvided
		})
	}
	if len(references) == 0 {
		return nil, iso20022.NewError("CH21", "there is no OrgnlUETR, OrgnlClrSysRef or OrgnlEndToEndId other than NOTPROVIDED; state one, since the other identifiers only narrow a search")
	}
	for _, reference := range references {
		original, err := p.searchOriginal(source, reference, candidates)
		if original != nil {
			return original, p.checkOriginal(stated, original)
		} else if err != nil {
			return nil, err
		}
	}
	// A token without the scope read_memos finds no EndToEndId, and gets no memo to compare. This search then fails, and names the scope.
	hasMismatch := slices.ContainsFunc(*candidates, func(candidate client.Operation) bool {
		return p.isLinkable(&candidate) && !p.isOriginal(source, &candidate)
	})
	if hasMismatch || (stated.GetValue("OrgnlUETR") == "" && slices.Contains(references, stated.GetValue("OrgnlEndToEndId"))) {
		if err := p.checkMemoAccess(); err != nil {
			return nil, err
		}
	}
	predecessorNote := ""
	if p.network.FirstGenesisHash != "" {
		predecessorNote = "; if it is on a preceding ledger, this transaction may have executed there"
	}
	return nil, missingOriginalError{iso20022.NewError("NOOR", "this node has no transfer that %s can %s with the reference %.40q and every other stated identifier, date, account and agent%s",
		p.network.Member, p.getKind(), references[0], predecessorNote)}
}

// searchOriginal returns nil if no transfer with reference matches source.
func (p *parser) searchOriginal(source *iso20022.Payment, reference string, candidates *[]client.Operation) (*client.Operation, error) {
	query := client.SearchQuery{Reference: reference, Debtor: p.findOriginalDebtor(source), Limit: candidatePageLength}
	var matches []client.Operation
	var lacksMemoKey bool
	var otherAmountMatch *client.Operation // It is the result, which checkOriginal refuses, only if nothing else matches.
	remainingPageCount := maxCandidateCount / candidatePageLength
	for remainingPageCount > 0 {
		page, err := p.readCandidates(query, candidates)
		if err != nil {
			return nil, err
		}
		remainingPageCount--
		lacksMemoKey = lacksMemoKey || (page.LacksMemoKey && mayPrecede(source, page.LacksMemoKeyUntil))
		for _, candidate := range page.Transfers {
			switch {
			case !p.isOriginal(source, &candidate):
			case isNamedByID(source.Transaction, &candidate) || findOtherAmount(source.Transaction, &candidate) == "":
				matches = append(matches, candidate)
			case candidate.Status == client.StatusFinal:
				otherAmountMatch = cmp.Or(otherAmountMatch, &candidate)
			}
		}
		matches = omitReplacedAttempts(matches)
		// A debtor pays an ID once, so older pages, which may be in a gap, cannot change that result.
		isDecided := query.Debtor != "" && len(matches) == 1 && matches[0].Status == client.StatusFinal && isNamedByID(source.Transaction, &matches[0])
		if query.Cursor = page.NextCursor; query.Cursor == "" || len(matches) > 1 || isDecided {
			break
		}
	}
	// An unpaid transfer counts only where it may be the one that is meant.
	if len(matches) > 0 && isNamedByID(source.Transaction, &matches[0]) {
		matches = slices.DeleteFunc(matches, func(match client.Operation) bool {
			return match.Status == client.StatusRejected || (isUnpaid(&match) && match.Debtor != p.network.Member)
		})
	}
	switch {
	case len(matches) > 1 || (query.Cursor != "" && (len(matches) == 0 || !isNamedByID(source.Transaction, &matches[0]) || query.Debtor == "")):
		// An earlier run can have sent the transaction for a transfer on an older page.
		for ; remainingPageCount > 0 && query.Cursor != ""; remainingPageCount-- {
			page, err := p.readCandidates(query, candidates)
			if err != nil {
				return nil, err
			}
			query.Cursor = page.NextCursor
		}
		return nil, iso20022.NewError("NOOR", "%.40q can identify more than one transfer; state OrgnlUETR or OrgnlClrSysRef, and OrgnlTxRef/DbtrAgt", reference)
	case len(matches) == 0:
		return otherAmountMatch, nil
	case p.network.FirstGenesisHash != "" && !isNamedByID(source.Transaction, &matches[0]):
		return nil, iso20022.NewError("NOOR", "%.40q can also identify a transfer of a preceding ledger, where this transaction may have executed; state OrgnlUETR or OrgnlClrSysRef", reference)
	case lacksMemoKey && !isNamedByID(source.Transaction, &matches[0]):
		return nil, iso20022.NewError("NOOR", "this node lacks a memo key of its member, so %.40q can also identify a transfer that it cannot read; "+
			"state OrgnlUETR or OrgnlClrSysRef, or an OrgnlIntrBkSttlmDt after that key's replacement", reference)
	}
	return &matches[0], nil
}

// mayPrecede reports whether the original of source can be a transfer from before end, which is zero if there is no bound.
func mayPrecede(source *iso20022.Payment, end time.Time) bool {
	const maxZoneOffset = 14 * time.Hour
	date := cmp.Or(source.Transaction.GetValue("OrgnlIntrBkSttlmDt"), source.Transaction.GetValue("OrgnlTxRef/IntrBkSttlmDt"))
	return end.IsZero() || trimDateOffset(date) <= end.UTC().Add(maxZoneOffset).Format(time.DateOnly)
}

// readCandidates returns the page of query, and appends its transfers to candidates.
func (p *parser) readCandidates(query client.SearchQuery, candidates *[]client.Operation) (client.SearchPage, error) {
	page, err := p.searchTransfers(query)
	for index := range page.Transfers {
		// A transaction can have thousands, so only the fields that convertLinked needs are kept.
		candidate := page.Transfers[index]
		candidate.Memo, candidate.Payment = "", nil
		*candidates = append(*candidates, candidate)
	}
	return page, err
}

// omitReplacedAttempts drops each unpaid one of matches, which are newest first, that a later one has sent again.
func omitReplacedAttempts(matches []client.Operation) (latest []client.Operation) {
	for index := range matches {
		match := &matches[index]
		isSuccessor := func(later client.Operation) bool {
			return later.Debtor == match.Debtor && (iso20022.IsUETROf(match.ID, later.ID) ||
				(later.Amount == match.Amount && later.Currency == match.Currency && ComputeMemoDigest("", later.Memo) == ComputeMemoDigest("", match.Memo)))
		}
		if !isUnpaid(match) || !slices.ContainsFunc(latest, isSuccessor) {
			latest = append(latest, *match)
		}
	}
	return latest
}

func (p *parser) checkOriginal(stated *iso20022.Element, original *client.Operation) error {
	if original.Status != client.StatusFinal {
		return missingOriginalError{iso20022.NewError("NOOR", "transfer %s/%s is %s, expected final; a reserved transfer is released by its creditor's refusal",
			original.Debtor, original.ID, original.Status)}
	}
	if path := findOtherAmount(stated, original); path != "" {
		description := original.Amount + " " + original.Currency
		if p.options.OmitsEarlierContent {
			description = "amount"
		}
		return iso20022.NewError("AM09", "%s %.40q or its currency differs from the %s of transfer %s", path, stated.FindChild(path).Text, description, original.ID)
	}
	return nil
}

// findOtherAmount returns the path of an original amount in stated that differs from that of candidate, or "".
func findOtherAmount(stated *iso20022.Element, candidate *client.Operation) string {
	for _, path := range []string{"OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"} {
		if amount := stated.FindChild(path); amount != nil && !amount.HasAmount(iso20022.Money{Amount: candidate.Amount, Currency: candidate.Currency}) {
			return path
		}
	}
	return ""
}

// isNamedByID reports whether the OrgnlUETR or the OrgnlClrSysRef in stated identifies candidate.
func isNamedByID(stated *iso20022.Element, candidate *client.Operation) bool {
	return iso20022.IsUETROf(stated.GetValue("OrgnlUETR"), candidate.ID) || isID(stated.GetValue("OrgnlClrSysRef"), candidate)
}

func isID(text string, candidate *client.Operation) bool {
	return strings.EqualFold(iso20022.FormatClearingReference(text), iso20022.FormatClearingReference(candidate.ID))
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

// isLinkable reports whether candidate has the type and the creditor that an original needs.
func (p *parser) isLinkable(candidate *client.Operation) bool {
	return candidate.Type == protocol.KindTransfer.String() && (p.getKind() != protocol.KindReturn || candidate.Creditor == p.network.Member)
}

func (p *parser) isOriginal(source *iso20022.Payment, candidate *client.Operation) bool {
	// The search also finds an EndToEndId that has the form of the UETR.
	uetr := source.Transaction.GetValue("OrgnlUETR")
	if !p.isLinkable(candidate) || (uetr != "" && !iso20022.IsUETROf(uetr, candidate.ID)) {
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
	// What a memo of format 1 has not recorded can have any value, except the ID of another transfer.
	isFormat1, isTruncated := iso20022.DescribeFormat1Memo(candidate.Memo)
	if reference := stated.GetValue("TxInf/OrgnlClrSysRef"); !isID(reference, candidate) && (!isFormat1 || uuid.Validate(reference) == nil) {
		pairs = append(pairs, [2]string{reference, actual.GetValue("CdtTrfTxInf/PmtId/ClrSysRef")})
	}
	for _, path := range []string{"DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"} {
		if account := actual.GetValue("CdtTrfTxInf/" + path); account != "" {
			pairs = append(pairs, [2]string{strings.ToUpper(stated.GetValue("TxInf/OrgnlTxRef/" + path)), strings.ToUpper(account)})
		}
	}
	hasID := isNamedByID(source.Transaction, candidate)
	for _, path := range []string{"TxInf/OrgnlIntrBkSttlmDt", "TxInf/OrgnlTxRef/IntrBkSttlmDt"} {
		if date := stated.GetValue(path); date != "" && !slices.Contains(p.listSettlementDates(actual, candidate, hasID), trimDateOffset(date)) {
			return false
		}
	}
	// A debtor can have repeated a payment in a message with another MsgId, so that only narrows a search without an ID.
	// So do the names, which a creditor's system can shorten.
	if !hasID {
		reference, transaction := stated.FindChild("TxInf/OrgnlTxRef"), actual.FindChild("CdtTrfTxInf")
		if !hasStatedAccounts(reference, transaction, candidate) || (!isFormat1 && !hasStatedAmount(reference, transaction, candidate)) {
			return false
		}
		for _, name := range []string{"Dbtr", "Cdtr"} {
			party := stated.FindChild("TxInf/OrgnlTxRef/" + name)
			statedName, actualName := strings.ToUpper(cmp.Or(party.GetValue("Pty/Nm"), party.GetValue("Nm"))), strings.ToUpper(transaction.GetValue(name+"/Nm"))
			if actualName != "" && (!isTruncated || !strings.HasPrefix(statedName, actualName)) {
				pairs = append(pairs, [2]string{statedName, actualName})
			}
		}
		pairs = append(pairs, [2]string{findOriginalMessageID(source), actual.GetValue("GrpHdr/MsgId")})
	}
	return !slices.ContainsFunc(pairs, func(pair [2]string) bool {
		return pair[0] != "" && pair[0] != iso20022.NotProvided && pair[0] != pair[1]
	})
}

// findOriginalMessageID returns the OrgnlMsgId that applies to the transaction of source, or "".
func findOriginalMessageID(source *iso20022.Payment) string {
	stated := joinSections(source)
	group := cmp.Or(stated.FindChild("TxInf/OrgnlGrpInf"), stated.FindChild("GrpHdr/OrgnlGrpInf"), stated.FindChild("Assgnmt/OrgnlGrpInfAndCxl"))
	if messageID := group.GetValue("OrgnlMsgId"); messageID != iso20022.NotProvided {
		return messageID
	}
	return ""
}

// hasStatedAccounts reports whether candidate, whose transaction is actual, has each account of
// the OrgnlTxRef stated, which may be nil. An account that candidate lacks does not match.
func hasStatedAccounts(stated, actual *iso20022.Element, candidate *client.Operation) bool {
	getAccountID := func(account *iso20022.Element) string {
		return cmp.Or(account.GetValue("Id/IBAN"), account.GetValue("Id/Othr/Id"))
	}
	for name, ledgerAccount := range map[string]string{"DbtrAcct": "", "CdtrAcct": "", "DbtrAgtAcct": candidate.DebitAccount, "CdtrAgtAcct": candidate.CreditAccount} {
		id := getAccountID(stated.FindChild(name))
		if id != "" && id != iso20022.NotProvided && id != ledgerAccount && !strings.EqualFold(id, getAccountID(actual.FindChild(name))) {
			return false
		}
	}
	return true
}

// hasStatedAmount is hasStatedAccounts for the instructed amount.
func hasStatedAmount(stated, actual *iso20022.Element, candidate *client.Operation) bool {
	amount := stated.FindChild("Amt/InstdAmt")
	if amount == nil || amount.HasAmount(iso20022.Money{Amount: candidate.Amount, Currency: candidate.Currency}) {
		return true
	}
	instructed := actual.FindChild("InstdAmt")
	return instructed != nil && amount.HasAmount(instructed.GetMoney())
}

// listSettlementDates returns the dates that a return or recall can state for candidate, whose pacs.008 is actual. Without
// its ID, that is one date, since a standing order can repeat daily.
func (p *parser) listSettlementDates(actual *iso20022.Element, candidate *client.Operation, hasID bool) []string {
	dates := []string{trimDateOffset(cmp.Or(actual.GetValue("CdtTrfTxInf/IntrBkSttlmDt"), actual.GetValue("GrpHdr/IntrBkSttlmDt"), candidate.Time.UTC().Format(time.DateOnly)))}
	// A pending or expired transfer has no time. Unless its message states a date, it is of any day of its lifetime.
	if candidate.Time.IsZero() && dates[0] == candidate.Time.Format(time.DateOnly) {
		lifetime := time.Duration(p.network.MaxLifetimeMs) * time.Millisecond
		for instant := candidate.ExpiresAt.Add(-lifetime); instant.Before(candidate.ExpiresAt); instant = instant.Add(24 * time.Hour) {
			dates = append(dates, instant.UTC().Format(time.DateOnly))
		}
		dates = append(dates, candidate.ExpiresAt.UTC().Format(time.DateOnly))
	}
	if hasID {
		for _, instant := range []time.Time{candidate.Time, cmp.Or(candidate.DecisionTime, candidate.Time)} {
			for _, zoneOffset := range []time.Duration{-12 * time.Hour, 0, 14 * time.Hour} {
				dates = append(dates, instant.UTC().Add(zoneOffset).Format(time.DateOnly))
			}
		}
	}
	return dates
}

func trimDateOffset(date string) string { return date[:min(len(date), len(time.DateOnly))] }
