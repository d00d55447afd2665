package iso20022

import (
	"encoding/xml"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Status is an ISO 20022 transaction or group status.
type Status string

// The statuses.
const (
	StatusAccepted          Status = "ACTC" // Validated and queued.
	StatusPending           Status = "PDNG"
	StatusSettled           Status = "ACSC"
	StatusReceived          Status = "RCVD" // A final recall.
	StatusRejected          Status = "RJCT"
	statusPartiallyAccepted Status = "PART"
)

// ReasonReserved is the proprietary reason of a pending transfer that awaits its creditor's decision.
const ReasonReserved = "RESERVED"

// maxDetailLength is that of Max105Text, in characters.
const maxDetailLength = 105

var uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

// TransactionStatus is the response to one transaction.
type TransactionStatus struct {
	Status         Status
	Reason, Detail string
	AcceptedAt     time.Time // Zero unless settled.
	// LedgerID is the operation's UUID, if it was submitted.
	LedgerID string
}

// Report is the response to a message.
type Report struct {
	ID        string // At most 35 characters.
	CreatedAt time.Time
	Original  *Message
	// GroupStatus and GroupReasons apply to the message as a whole. Without them, Statuses has one
	// element per transaction of Original, and one with an empty Status is left out of the report.
	GroupStatus  Status
	GroupReasons []*Error
	Statuses     []TransactionStatus
}

// The fields of the elements are in the order of the schema.
type reportElement struct {
	XMLName      xml.Name                   `xml:"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10 Document"`
	ID           string                     `xml:"FIToFIPmtStsRpt>GrpHdr>MsgId"`
	CreatedAt    time.Time                  `xml:"FIToFIPmtStsRpt>GrpHdr>CreDtTm"`
	Group        groupStatusElement         `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts"`
	Transactions []transactionStatusElement `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
}

type groupStatusElement struct {
	ID               string          `xml:"OrgnlMsgId"`
	Definition       string          `xml:"OrgnlMsgNmId"`
	TransactionCount int             `xml:"OrgnlNbOfTxs"`
	Status           Status          `xml:"GrpSts,omitempty"`
	Reasons          []reasonElement `xml:"StsRsnInf"`
}

type transactionStatusElement struct {
	InstructionID string          `xml:"OrgnlInstrId,omitempty"`
	EndToEndID    string          `xml:"OrgnlEndToEndId,omitempty"`
	TransactionID string          `xml:"OrgnlTxId,omitempty"`
	UETR          string          `xml:"OrgnlUETR,omitempty"`
	Status        Status          `xml:"TxSts"`
	Reasons       []reasonElement `xml:"StsRsnInf"`
	AcceptedAt    *time.Time      `xml:"AccptncDtTm"`
	LedgerID      string          `xml:"ClrSysRef,omitempty"`
}

type reasonElement struct {
	Code        string   `xml:"Rsn>Cd,omitempty"`
	Proprietary string   `xml:"Rsn>Prtry,omitempty"`
	Details     []string `xml:"AddtlInf"`
}

func newReasonElement(code, detail string) reasonElement {
	element := reasonElement{Code: code}
	if code == ReasonReserved {
		element = reasonElement{Proprietary: code}
	}
	for characters := range slices.Chunk([]rune(detail), maxDetailLength) {
		element.Details = append(element.Details, string(characters))
	}
	return element
}

// WriteXML writes the report as pacs.002.001.10.
func (r *Report) WriteXML(output io.Writer) error {
	document := reportElement{ID: r.ID, CreatedAt: r.CreatedAt.UTC(), Group: groupStatusElement{
		ID: r.Original.ID, Definition: r.Original.Definition, TransactionCount: len(r.Original.Transactions), Status: r.getGroupStatus(),
	}}
	for _, reason := range r.GroupReasons {
		document.Group.Reasons = append(document.Group.Reasons, newReasonElement(reason.Reason, reason.Detail))
	}
	for index, status := range r.Statuses {
		if status.Status != "" {
			document.Transactions = append(document.Transactions, newTransactionStatusElement(&r.Original.Transactions[index], status))
		}
	}
	return writeDocument(output, document)
}

func newTransactionStatusElement(original *Transaction, status TransactionStatus) transactionStatusElement {
	element := transactionStatusElement{
		InstructionID: original.InstructionID, EndToEndID: original.EndToEndID, TransactionID: original.TransactionID,
		Status: status.Status, LedgerID: FormatClearingReference(status.LedgerID),
	}
	if uetr := strings.ToLower(original.UETR); uetrPattern.MatchString(uetr) {
		element.UETR = uetr
	}
	if status.Reason != "" {
		element.Reasons = []reasonElement{newReasonElement(status.Reason, status.Detail)}
	}
	if !status.AcceptedAt.IsZero() {
		element.AcceptedAt = new(status.AcceptedAt.UTC())
	}
	return element
}

func (r *Report) getGroupStatus() Status {
	counts := map[Status]int{}
	for _, status := range r.Statuses {
		counts[status.Status]++
	}
	switch {
	case len(counts) == 0:
		return r.GroupStatus
	case counts[""] > 0: // A group status would also apply to the transactions that are left out.
		return ""
	case len(counts) == 1:
		return r.Statuses[0].Status
	case counts[StatusAccepted]+counts[StatusPending] > 0:
		return StatusPending
	default:
		return statusPartiallyAccepted
	}
}
