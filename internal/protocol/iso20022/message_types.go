package iso20022

import (
	"regexp"
	"slices"
	"strings"
)

// The values of Message.GetType.
const (
	TypeTransfer = "pacs.008"
	TypeReturn   = "pacs.004"
	TypeRecall   = "camt.056"
)

// messageType holds the element names in which the messages that Parse reads differ.
type messageType struct {
	name, root, header, headerID, transaction, amount, total string
}

var messageTypes = []*messageType{
	{TypeTransfer, "FIToFICstmrCdtTrf", "GrpHdr", "MsgId", transactionElement, "IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"},
	{TypeReturn, "PmtRtr", "GrpHdr", "MsgId", "TxInf", "RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"},
	{TypeRecall, "FIToFIPmtCxlReq", "Assgnmt", "Id", "TxInf", "OrgnlIntrBkSttlmAmt", ""},
}

var definitionPattern = regexp.MustCompile(`(pacs|camt)\.\d{3}\.\d{3}\.\d{2}`)

// findMessageType returns nil if no type matches.
func findMessageType(isMatch func(*messageType) bool) *messageType {
	if index := slices.IndexFunc(messageTypes, isMatch); index >= 0 {
		return messageTypes[index]
	}
	return nil
}

// findDefinition returns the version of t that text names, such as pacs.008.001.08, or "".
func (t *messageType) findDefinition(text string) string {
	if definition := definitionPattern.FindString(text); strings.HasPrefix(definition, t.name) {
		return definition
	}
	return ""
}

// omitTotals returns header without the count and the sums, which describe other creditors' payments.
func (t *messageType) omitTotals(header *Element) *Element {
	return header.omitChildren("NbOfTxs", "CtrlSum", t.total)
}

// GetType returns TypeTransfer, TypeReturn or TypeRecall.
func (m *Message) GetType() string { return m.messageType.name }
